package com.vadelma.vault.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyringTest {
  private final SecureRandom secureRandom = new SecureRandom();
  private final Keyring keyring = Keyring.generate(secureRandom);

  @Test
  void serializedKeyringRoundTripsAndEveryTruncationIsRejected() {
    byte[] bytes = keyring.addGeneration(secureRandom).toBytes();
    assertThat(Keyring.fromBytes(bytes).toBytes()).isEqualTo(bytes);
    for (int length = 0; length < bytes.length; length++) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatIllegalArgumentException().isThrownBy(() -> Keyring.fromBytes(truncated));
    }
  }

  @Test
  void rotationKeepsHashesAndRetirementRemovesOldKeys() {
    Keyring rotated = keyring.addGeneration(secureRandom).retireGenerationsBefore(9);
    byte[] id = {1, 2, 3};
    assertThat(rotated.getGenerations()).containsExactly(2);
    assertThat(new KeyedHash(rotated, "tag").computeHash(id))
        .isEqualTo(new KeyedHash(keyring, "tag").computeHash(id));
    assertThatIllegalStateException().isThrownBy(() -> LabelCipher.forShares(rotated, 1, 0));
  }

  @Test
  void randomChangesRoundTripAndActivateOnlyOnRequest() {
    var random = new Random(1);
    Keyring changed = keyring;
    for (int step = 0; step < 500; step++) {
      Keyring previous = changed;
      int choice = random.nextInt(3);
      changed =
          switch (choice) {
            case 0 -> previous.activateNewestGeneration();
            case 1 -> previous.addPendingGeneration(secureRandom);
            default -> previous.retireGenerationsBefore(random.nextInt(step + 1));
          };
      Keyring parsed = Keyring.fromBytes(changed.toBytes());
      assertThat(parsed.toBytes()).isEqualTo(changed.toBytes());
      assertThat(parsed.getCurrentGeneration())
          .isEqualTo(
              choice == 0 ? previous.getNewestGeneration() : previous.getCurrentGeneration());
    }
  }

  @Test
  void keyringWithAnotherSecretForAGenerationDoesNotContainTheSecrets() {
    Keyring pending = keyring.addPendingGeneration(secureRandom);
    assertThat(pending.containsSecretsOf(pending.activateNewestGeneration())).isTrue();
    assertThat(pending.containsSecretsOf(keyring)).isTrue();
    assertThat(keyring.containsSecretsOf(pending)).isFalse();
    assertThat(keyring.addPendingGeneration(secureRandom).containsSecretsOf(pending)).isFalse();
  }

  @Test
  void hashSeparatesPurposesAndPartBoundaries() {
    var hash = new KeyedHash(keyring, "first");
    assertThat(hash.computeHash(new byte[] {1}, new byte[] {2}))
        .isNotEqualTo(hash.computeHash(new byte[] {1, 2}, new byte[0]))
        .isNotEqualTo(new KeyedHash(keyring, "second").computeHash(new byte[] {1}, new byte[] {2}));
  }

  @Test
  void labelsDecodeToTheirIdsAndDifferBetweenProviders() {
    var labels = new HashSet<String>();
    for (int provider = 0; provider < 4; provider++) {
      LabelCipher cipher = LabelCipher.forShares(keyring, 1, provider);
      var random = new Random(3);
      for (int count = 0; count < 1000; count++) {
        var id =
            new ItemId(
                random.nextInt(256),
                random.nextInt(1 << 16),
                random.nextLong(1L << 56),
                random.nextLong(1L << 48));
        byte[] label = cipher.computeLabel(id);
        assertThat(cipher.decodeLabel(label)).isEqualTo(id);
        labels.add(HexFormat.of().formatHex(label));
      }
    }
    assertThat(labels).hasSize(4000);
  }

  @Test
  void padsDependOnSeedProviderAndSlot() {
    PadGenerator generator = PadGenerator.generate(secureRandom);
    byte[] pad = generatePad(generator, 0, 7);
    assertThat(pad)
        .isEqualTo(generatePad(generator, 0, 7))
        .isNotEqualTo(generatePad(generator, 1, 7))
        .isNotEqualTo(generatePad(generator, 0, 8))
        .isNotEqualTo(generatePad(PadGenerator.generate(secureRandom), 0, 7));
  }

  private static byte[] generatePad(PadGenerator generator, int provider, long slot) {
    byte[] pad = new byte[64];
    generator.applyPad(provider, slot, new byte[pad.length], pad, 0);
    return pad;
  }

  /** A recovery tries them in this order, so a simulation seed repeats only if it is fixed. */
  @Test
  void generationsAreListedInAscendingOrder() {
    var random = new SecureRandom();
    Keyring rotated = Keyring.generate(random);
    while (rotated.getCurrentGeneration() < 1000) {
      rotated = rotated.addGeneration(random);
    }
    assertThat(List.copyOf(rotated.retireGenerationsBefore(800).getGenerations())).isSorted();
  }
}
