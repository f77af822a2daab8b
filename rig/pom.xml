<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tidemark</groupId>
    <artifactId>tidemark</artifactId>
    <version>0.6.0</version>
  </parent>
  <artifactId>tidemark-rig</artifactId>
  <description>Local cluster, demo, benchmarks, audit and simulation, with their commands</description>

  <properties>
    <!-- Surefire runs one test class at a time for every eight cores. -->
    <forkCount>0.125C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-home</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-index</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-tools</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-simulator</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
      <version>${logback.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tidemark</groupId>
      <artifactId>tidemark-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <testResources>
      <!-- Registers the generated store. It is in no jar, so only a checkout can enable that; see bin/tidemark. -->
      <testResource>
        <directory>src/checkout</directory>
      </testResource>
    </testResources>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <!-- The simulations run without a logger. 'tidemark simulate' repeats a seed with one. -->
          <classpathDependencyExcludes>ch.qos.logback:logback-classic</classpathDependencyExcludes>
          <systemPropertyVariables>
            <!-- The JDK's HTTP server closes idle connections beyond 200 without notice. It reads this once per JVM. -->
            <sun.net.httpserver.maxIdleConnections>100000</sun.net.httpserver.maxIdleConnections>
          </systemPropertyVariables>
        </configuration>
      </plugin>
      <plugin>
        <artifactId>maven-enforcer-plugin</artifactId>
        <configuration>
          <rules>
            <bannedDependencies>
              <includes>
                <include>dev.tidemark:tidemark-core</include>
                <include>dev.tidemark:tidemark-mapping</include>
                <include>dev.tidemark:tidemark-query</include>
                <include>dev.tidemark:tidemark-protocol</include>
                <include>dev.tidemark:tidemark-transport</include>
                <include>dev.tidemark:tidemark-simulator</include>
                <include>dev.tidemark:tidemark-channel</include>
                <include>dev.tidemark:tidemark-home</include>
                <include>dev.tidemark:tidemark-index</include>
                <include>dev.tidemark:tidemark-gateway</include>
                <include>dev.tidemark:tidemark-tools</include>
              </includes>
            </bannedDependencies>
          </rules>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
