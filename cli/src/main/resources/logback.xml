<?xml version="1.0" encoding="UTF-8"?>
<configuration>
  <appender name="STDERR" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <!-- Messages can quote client input, so control characters are replaced and one event stays one line. -->
      <pattern>%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}: %replace(%msg){'\p{Cntrl}',' '}%n</pattern>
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
