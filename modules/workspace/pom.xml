<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.piton</groupId>
    <artifactId>piton-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>piton-workspace</artifactId>
  <description>Files on disk: checkout, status and update.</description>

  <dependencies>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-query</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-merge</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
