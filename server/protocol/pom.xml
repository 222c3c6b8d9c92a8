<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.vadelma.vault</groupId>
    <artifactId>vadelma-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vadelma-protocol</artifactId>
  <description>Gateway-to-provider messages and transport</description>

  <dependencies>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-common</artifactId>
    </dependency>
  </dependencies>
</project>
