<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.vadelma.vault</groupId>
    <artifactId>vadelma-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vadelma-engine</artifactId>
  <description>The oblivious shard leader: cache, write-ahead log, rounds and jobs</description>

  <dependencies>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-storage</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-shard</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-testing</artifactId>
    </dependency>
  </dependencies>
</project>
