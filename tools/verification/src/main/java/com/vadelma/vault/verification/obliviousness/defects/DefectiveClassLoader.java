package com.vadelma.vault.verification.obliviousness.defects;

import com.vadelma.vault.common.ShardSettings;
import com.vadelma.vault.directory.blocks.ArrayTable;
import com.vadelma.vault.directory.blocks.BlockTable;
import com.vadelma.vault.directory.blocks.SlotArray;
import com.vadelma.vault.directory.blocks.TakenRound;
import com.vadelma.vault.directory.blocks.Window;
import com.vadelma.vault.directory.schedule.JobSchedule;
import com.vadelma.vault.directory.schedule.PlannedJob;
import com.vadelma.vault.directory.schedule.PublicSizes;
import com.vadelma.vault.directory.schedule.SeedStream;
import com.vadelma.vault.directory.state.DamageView;
import com.vadelma.vault.verification.obliviousness.Finding;
import com.vadelma.vault.verification.obliviousness.Run;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Loads a second copy of the product, in which some calls go to {@link DefectHooks}. So the
 * controls need no switch in the product, and all of them share one compiled copy.
 */
public final class DefectiveClassLoader extends ClassLoader {
  private static final String PRODUCT_PREFIX = "com.vadelma.vault.";

  /** The packages of the classes that cross between the two copies. */
  private static final Set<String> SHARED_PACKAGES =
      Set.of(Run.class.getPackageName(), ShardSettings.class.getPackageName());

  private static final ClassDesc HOOKS = ClassDesc.of(DefectHooks.class.getName());

  /** The hook has the name of the method, and takes its receiver as the first argument. */
  private record CallSite(String callerPrefix, Class<?> owner, String methodName) {
    boolean matchesCaller(String className) {
      return className.startsWith(PRODUCT_PREFIX + callerPrefix);
    }

    boolean matchesCall(InvokeInstruction call) {
      return call.name().equalsString(methodName)
          && call.owner().asInternalName().equals(owner.getName().replace('.', '/'));
    }
  }

  private static final List<CallSite> CALL_SITES =
      List.of(
          new CallSite("crypto.Permutation", Math.class, "unsignedMultiplyHigh"),
          new CallSite("directory.state.RoundApplier", SlotArray.class, "markRead"),
          new CallSite("directory.state.RoundApplier", JobSchedule.class, "addToStash"),
          new CallSite("directory.state.", Window.class, "advanceStart"),
          new CallSite("directory.schedule.", BlockTable.class, "isHeldByStep"),
          new CallSite("directory.schedule.JobPlanner", SeedStream.class, "drawBucket"),
          new CallSite("directory.schedule.JobPlanner", SlotArray.class, "bindPad"),
          new CallSite("directory.schedule.JobPlanner", SlotArray.class, "computeLiveRanks"),
          new CallSite("directory.schedule.", ArrayTable.class, "planArray"),
          new CallSite("directory.schedule.", ArrayTable.class, "installArray"),
          new CallSite("directory.schedule.JobSchedule", PublicSizes.class, "getBlockCount"),
          new CallSite("engine.", TakenRound.class, "getAddress"),
          new CallSite("engine.", PlannedJob.Input.class, "wasRead"),
          new CallSite("engine.damage.SlotRetrier", DamageView.class, "copyRanks"));

  private final Set<CallSite> redirectedSites = ConcurrentHashMap.newKeySet();

  public DefectiveClassLoader() {
    super(DefectiveClassLoader.class.getClassLoader());
  }

  /** Applies the second copy of {@code experiment} to {@code run}. */
  public List<Finding> runExperiment(
      Class<? extends Function<Run, List<Finding>>> experiment, Run run) {
    try {
      @SuppressWarnings("unchecked") // The copy implements the same interface.
      var copy =
          (Function<Run, List<Finding>>)
              loadClass(experiment.getName()).getConstructor().newInstance();
      return copy.apply(run);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot instantiate a copy of " + experiment.getName(), e);
    }
  }

  /** Returns the calls that no loaded class makes, which may be why a defect had no effect. */
  public List<String> listUnredirectedCalls() {
    return CALL_SITES.stream()
        .filter(site -> !redirectedSites.contains(site))
        .map(
            site -> site.owner.getSimpleName() + "." + site.methodName + " in " + site.callerPrefix)
        .toList();
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (!name.startsWith(PRODUCT_PREFIX)
        || SHARED_PACKAGES.contains(name.substring(0, name.lastIndexOf('.')))) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    return loaded != null ? loaded : findClass(name);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    try (InputStream input = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = redirectCalls(name, input.readAllBytes());
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException e) {
      throw new ClassNotFoundException(name, e);
    }
  }

  private byte[] redirectCalls(String className, byte[] bytes) {
    List<CallSite> sites =
        CALL_SITES.stream().filter(site -> site.matchesCaller(className)).toList();
    if (sites.isEmpty()) {
      return bytes;
    }
    ClassFile classFile = ClassFile.of();
    return classFile.transformClass(
        classFile.parse(bytes),
        ClassTransform.transformingMethodBodies(
            (code, element) -> {
              if (!(element instanceof InvokeInstruction call && tryRedirect(sites, call, code))) {
                code.with(element);
              }
            }));
  }

  private boolean tryRedirect(List<CallSite> sites, InvokeInstruction call, CodeBuilder code) {
    for (CallSite site : sites) {
      if (site.matchesCall(call)) {
        MethodTypeDesc type =
            call.opcode() == Opcode.INVOKESTATIC
                ? call.typeSymbol()
                : call.typeSymbol().insertParameterTypes(0, call.owner().asSymbol());
        code.invokestatic(HOOKS, site.methodName, type);
        redirectedSites.add(site);
        return true;
      }
    }
    return false;
  }
}
