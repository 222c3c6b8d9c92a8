package com.vadelma.vault.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.vadelma.vault.bench.FreshnessChecker.Write;
import com.vadelma.vault.bench.FreshnessChecker.WriteState;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FreshnessCheckerTest {
  private static final int RECORD = 5000;
  private static final int ABSENT = -1;

  private final FreshnessChecker checker = new FreshnessChecker();

  @Test
  void supersededAndUnsentVersionsAreWrong() {
    int first = completeWrite(false, WriteState.APPLIED);
    int second = completeWrite(false, WriteState.APPLIED);
    assertThat(isVersionPossible(Bodies.EARLIER_LOAD)).isFalse();
    assertThat(isVersionPossible(first)).isFalse();
    assertThat(isVersionPossible(second)).isTrue();
    assertThat(isVersionPossible(second + 1)).isFalse();
    assertThat(isAbsencePossible()).isFalse();
  }

  @Test
  void deletedRecordMustStayAbsentUntilItIsStored() {
    int stored = completeWrite(false, WriteState.APPLIED);
    completeWrite(true, WriteState.APPLIED);
    assertThat(isVersionPossible(stored)).isFalse();
    assertThat(isAbsencePossible()).isTrue();
    completeWrite(false, WriteState.APPLIED);
    assertThat(isAbsencePossible()).isFalse();
  }

  @Test
  void refusedWritesAreWrongAndUnknownWritesStayPossible() {
    int unknown = completeWrite(false, WriteState.UNKNOWN);
    completeWrite(false, WriteState.APPLIED);
    int refused = completeWrite(false, WriteState.REFUSED);
    completeWrite(true, WriteState.REFUSED);
    assertThat(isVersionPossible(unknown)).isTrue();
    assertThat(isVersionPossible(refused)).isFalse();
    assertThat(isAbsencePossible()).isFalse();
  }

  @Test
  void conflictNeedsAnotherWrite() {
    int version = completeWrite(false, WriteState.APPLIED);
    Write conditional = checker.beginWrite(RECORD, false);
    assertThat(checker.isConflictPossible(conditional, version, version)).isFalse();
    checker.beginWrite(RECORD, false);
    assertThat(checker.isConflictPossible(conditional, version, version)).isTrue();
  }

  /** Each operation has three steps (send, take effect, answer), interleaved at random. */
  @Test
  void linearizableRegisterRaisesNoAlarm() {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed);
      int recordIndex = seed;
      int[] register = {Bodies.EARLIER_LOAD};
      List<Runnable> steps = new ArrayList<>();
      for (int count = 0; count < 400; count++) {
        if (steps.isEmpty() || random.nextInt(3) == 0) {
          steps.add(
              random.nextBoolean()
                  ? beginFetch(recordIndex, register, steps)
                  : beginWrite(recordIndex, register, steps, random));
        } else {
          steps.remove(random.nextInt(steps.size())).run();
        }
      }
    }
  }

  private Runnable beginFetch(int recordIndex, int[] register, List<Runnable> steps) {
    int minVersion = checker.getMinVersion(recordIndex);
    return () -> {
      int value = register[0];
      steps.add(
          () ->
              assertThat(
                      value == ABSENT
                          ? checker.isAbsencePossible(recordIndex, minVersion)
                          : checker.isVersionPossible(recordIndex, minVersion, value))
                  .as("seed %d", recordIndex)
                  .isTrue());
    };
  }

  private Runnable beginWrite(
      int recordIndex, int[] register, List<Runnable> steps, Random random) {
    boolean delete = random.nextInt(8) == 0;
    Write write = checker.beginWrite(recordIndex, delete);
    Runnable effect = () -> register[0] = delete ? ABSENT : write.version;
    return switch (random.nextInt(20)) {
      case 0, 1 -> () -> checker.endWrite(write, WriteState.REFUSED);
      case 2 ->
          () -> {
            checker.endWrite(write, WriteState.UNKNOWN);
            steps.add(effect);
          };
      default ->
          () -> {
            effect.run();
            steps.add(() -> checker.endWrite(write, WriteState.APPLIED));
          };
    };
  }

  private int completeWrite(boolean delete, WriteState outcome) {
    Write write = checker.beginWrite(RECORD, delete);
    checker.endWrite(write, outcome);
    return write.version;
  }

  private boolean isVersionPossible(int version) {
    return checker.isVersionPossible(RECORD, checker.getMinVersion(RECORD), version);
  }

  private boolean isAbsencePossible() {
    return checker.isAbsencePossible(RECORD, checker.getMinVersion(RECORD));
  }
}
