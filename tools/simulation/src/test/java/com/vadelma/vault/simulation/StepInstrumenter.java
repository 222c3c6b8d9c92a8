package com.vadelma.vault.simulation;

import static java.lang.constant.ConstantDescs.CD_int;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.MTD_void;

import com.vadelma.vault.simulation.steps.StepCounter;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.Label;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Makes each loop iteration and array copy call {@link StepCounter}: in the product, and in the
 * collections and streams that it uses. A scan therefore counts however it is written.
 */
final class StepInstrumenter {
  private static final Pattern INSTRUMENTED_NAMES =
      Pattern.compile("com/vadelma/.*|it/unimi/.*|java/util/(stream/)?[^/]*");
  private static final ClassDesc COUNTER = ClassDesc.of(StepCounter.class.getName());

  private StepInstrumenter() {}

  /**
   * Writes instrumented copies of the classes that {@code mainClass} refers to, directly or not, to
   * {@code directory}. Returns the options with which a JVM uses them.
   */
  static List<String> instrumentClasses(Class<?> mainClass, Path directory) throws IOException {
    Path baseDirectory = directory.resolve("java.base");
    Path classDirectory = directory.resolve("classes");
    String counterName = toInternalName(StepCounter.class);
    writeClass(baseDirectory, counterName, readClass(counterName));
    Set<String> visitedNames = new HashSet<>(Set.of(counterName));
    var pendingNames = new ArrayDeque<>(List.of(toInternalName(mainClass)));
    ClassFile classFile = ClassFile.of();
    while (!pendingNames.isEmpty()) {
      String name = pendingNames.remove();
      if (INSTRUMENTED_NAMES.matcher(name).matches() && visitedNames.add(name)) {
        ClassModel model = classFile.parse(readClass(name));
        for (PoolEntry entry : model.constantPool()) {
          if (entry instanceof ClassEntry reference) {
            pendingNames.add(reference.asInternalName());
          }
        }
        writeClass(
            name.startsWith("java/") ? baseDirectory : classDirectory,
            name,
            classFile.transformClass(
                model,
                ClassTransform.transformingMethodBodies(
                    CodeTransform.ofStateful(StepInstrumenter::createTransform))));
      }
    }
    return List.of(
        "--patch-module=java.base=" + baseDirectory,
        "--add-exports=java.base/" + StepCounter.class.getPackageName() + "=ALL-UNNAMED",
        // The compiler would replace these methods, and with them their counting.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:DisableIntrinsic=_copyOf,_copyOfRange,_arraySort,_arrayPartition",
        "--class-path="
            + classDirectory
            + File.pathSeparator
            + System.getProperty("java.class.path"));
  }

  private static CodeTransform createTransform() {
    Set<Label> earlierLabels = new HashSet<>();
    return (code, element) -> {
      switch (element) {
        case LabelTarget target -> earlierLabels.add(target.label());
        case BranchInstruction branch when earlierLabels.contains(branch.target()) ->
            code.invokestatic(COUNTER, "countIteration", MTD_void);
        case InvokeInstruction call when call.name().equalsString("arraycopy") ->
            code.dup().invokestatic(COUNTER, "countCopy", MethodTypeDesc.of(CD_void, CD_int));
        default -> {}
      }
      code.with(element);
    };
  }

  private static String toInternalName(Class<?> type) {
    return type.getName().replace('.', '/');
  }

  private static byte[] readClass(String name) throws IOException {
    try (InputStream input = ClassLoader.getSystemResourceAsStream(name + ".class")) {
      return input.readAllBytes();
    }
  }

  private static void writeClass(Path directory, String name, byte[] bytes) throws IOException {
    Path file = directory.resolve(name + ".class");
    Files.createDirectories(file.getParent());
    Files.write(file, bytes);
  }
}
