<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.piton</groupId>
    <artifactId>piton-parent</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>piton-remote</artifactId>
  <description>Git's smart protocol on top of a Repository.</description>

  <dependencies>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-api</artifactId>
    </dependency>
    <dependency>
      <groupId>com.github.ben-manes.caffeine</groupId>
      <artifactId>caffeine</artifactId>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-git</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-merge</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-query</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-testing</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
