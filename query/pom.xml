<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>spinecut-query</artifactId>
  <description>Query syntax, plans, kernels and the superstep driver.</description>

  <dependencies>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-tree</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-results</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.re2j</groupId>
      <artifactId>re2j</artifactId>
    </dependency>
    <dependency>
      <groupId>org.pcollections</groupId>
      <artifactId>pcollections</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-formats</artifactId>
    </dependency>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-synthetic</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>com.code-intelligence</groupId>
      <artifactId>jazzer-junit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
