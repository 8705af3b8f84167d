<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>spinecut-reference</artifactId>
  <description>Sequential evaluators that check the engine.</description>

  <properties>
    <!-- Several of these tests are long, and have one or two threads. -->
    <test.forks>0.25C</test.forks>
    <!-- Others judge a document on every core. -->
    <test.heap>6g</test.heap>
  </properties>

  <dependencies>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-query</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-synthetic</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-formats</artifactId>
      <scope>test</scope>
    </dependency>
    <!-- Only the evaluator over trees in memory reads text, and the command line never runs it. -->
    <dependency>
      <groupId>com.fasterxml.woodstox</groupId>
      <artifactId>woodstox-core</artifactId>
      <version>7.3.0</version>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>com.fasterxml.jackson.core</groupId>
      <artifactId>jackson-core</artifactId>
      <optional>true</optional>
    </dependency>
    <dependency>
      <groupId>net.sf.saxon</groupId>
      <artifactId>Saxon-HE</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
