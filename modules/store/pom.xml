<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.piton</groupId>
    <artifactId>piton-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>piton-store</artifactId>
  <description>The sequencer, the state machine, storage and indexes.</description>

  <properties>
    <!-- A stopped store of RaftCluster keeps its ephemeral port, which another JVM could take. -->
    <forkCount>1</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-io</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-api</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-history</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <classifier>linux64</classifier>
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
      <artifactId>piton-testing</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>dev.piton</groupId>
      <artifactId>piton-security</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
