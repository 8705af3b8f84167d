<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.spinecut</groupId>
    <artifactId>spinecut</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>spinecut-results</artifactId>
  <description>Rows as bytes, and tables of any size: sorted, merged and read back.</description>

  <dependencies>
    <dependency>
      <groupId>io.spinecut</groupId>
      <artifactId>spinecut-tree</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.luben</groupId>
      <artifactId>zstd-jni</artifactId>
    </dependency>
  </dependencies>
</project>
