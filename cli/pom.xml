<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>spinecut-cli</artifactId>
  <description>The command line and the local launcher.</description>

  <properties>
    <!-- These tests start whole clusters, of several processes each. -->
    <test.forks>0.1C</test.forks>
  </properties>

  <dependencies>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>4.7.7</version>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-client</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-reference</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-synthetic</artifactId>
    </dependency>
    <dependency>
      <groupId>me.tongfei</groupId>
      <artifactId>progressbar</artifactId>
      <version>0.10.2</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <archive>
            <manifest>
              <mainClass>io.spinecut.cli.Main</mainClass>
              <addClasspath>true</addClasspath>
              <addDefaultImplementationEntries>true</addDefaultImplementationEntries>
            </manifest>
          </archive>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
