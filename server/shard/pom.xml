<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.vadelma.vault</groupId>
    <artifactId>vadelma-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vadelma-shard</artifactId>
  <description>The interface between a gateway and its shards</description>

  <dependencies>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-crypto</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-consensus</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-directory</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-testing</artifactId>
    </dependency>
  </dependencies>
</project>
