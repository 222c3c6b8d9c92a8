<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.vadelma.vault</groupId>
    <artifactId>vadelma-parent</artifactId>
    <version>0.5.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>vadelma-simulation</artifactId>
  <description>Seeded simulation of the production classes</description>

  <dependencies>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-shard</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-provider</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-history</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-deployment</artifactId>
    </dependency>
    <dependency>
      <groupId>com.vadelma.vault</groupId>
      <artifactId>vadelma-testing</artifactId>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.2C</forkCount>
          <!-- With the default of a quarter of the memory each, the forks together can exceed it. -->
          <argLine>"@${maven.multiModuleProjectDirectory}/.ci/test.jvm" -Xmx10g</argLine>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
