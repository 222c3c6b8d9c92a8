package com.vadelma.vault.acceptance;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * Supplies one {@link TestCluster} to all tests, as a constructor or method parameter. It has
 * default settings except for the cache. Tests use id prefixes of their own, and may kill or pause
 * nodes: they are restored after each test.
 */
final class SharedCluster implements ParameterResolver, AfterEachCallback {
  @Override
  public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
    return parameter.getParameter().getType() == TestCluster.class;
  }

  @Override
  public TestCluster resolveParameter(ParameterContext parameter, ExtensionContext context) {
    return getCluster(context);
  }

  @Override
  public void afterEach(ExtensionContext context) throws IOException {
    getCluster(context).restoreNodes();
  }

  /** JUnit closes the values of the root store when all tests have run. */
  private static TestCluster getCluster(ExtensionContext context) {
    return context
        .getRoot()
        .getStore(ExtensionContext.Namespace.GLOBAL)
        .computeIfAbsent(TestCluster.class, _ -> startCluster(), TestCluster.class);
  }

  private static TestCluster startCluster() {
    try {
      return TestCluster.start(TestCluster.createStripedOptions());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
