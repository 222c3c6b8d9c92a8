package com.vadelma.vault.common;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** Functions of the C library that the JDK does not offer. They are linked on first use. */
@SuppressWarnings("restricted") // Calls the C library.
public final class Libc {
  public static final int O_RDONLY = 0;

  public static final MethodHandle OPEN =
      linkFunction(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
          Linker.Option.firstVariadicArg(2));
  public static final MethodHandle CLOSE =
      linkFunction("close", FunctionDescriptor.ofVoid(JAVA_INT));

  private Libc() {}

  public static MethodHandle linkFunction(
      String name, FunctionDescriptor signature, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature, options);
  }
}
