<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!--
        Messages and exceptions can quote client input. Control characters and line separators become spaces, and
        every line of a stack trace is indented, so only the start of an event can have a timestamp in column 1.
      -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]',' '}%n%replace(%replace(%ex){'[\p{Cc}\p{Cf}\p{Zl}\p{Zp}&amp;&amp;[^\n]]',' '}){'(?m)^','    '}%nopex</pattern>
    </encoder>
  </appender>
  <logger name="dev.tidemark" level="${tidemark.log.level:-INFO}"/>
  <logger name="org.apache.ratis" level="${ratis.log.level:-WARN}"/>
  <!-- These warn ten times a second about each log node that is down or recovering. -->
  <logger name="org.apache.ratis.grpc.server" level="${ratis.log.level:-ERROR}"/>
  <root level="WARN">
    <appender-ref ref="STDERR"/>
  </root>
</configuration>
