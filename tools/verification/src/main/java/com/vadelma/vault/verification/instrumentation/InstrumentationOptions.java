package com.vadelma.vault.verification.instrumentation;

import com.vadelma.vault.gateway.Instrumentation;
import com.vadelma.vault.protocol.StorageTransport;
import com.vadelma.vault.shard.ShardEnvironment;
import com.vadelma.vault.shard.api.ShardObserver;
import com.vadelma.vault.simulation.controls.ControlMechanisms;
import com.vadelma.vault.simulation.controls.Mechanism;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What an instrumented gateway does differently from a production one.
 *
 * @param truthDirectory where to write the ground truth of a one-shard cluster, or null; system
 *     property {@code vadelma.truthDirectory}
 * @param disabledMechanisms system property {@code vadelma.disable}, comma-separated
 * @param delayFraction the fraction of provider requests that leave 200 ms late; system property
 *     {@code vadelma.delayFraction}
 */
public record InstrumentationOptions(
    @Nullable Path truthDirectory, Set<Mechanism> disabledMechanisms, double delayFraction) {
  private static final String TRUTH_DIRECTORY = "vadelma.truthDirectory";
  private static final String DISABLE = "vadelma.disable";
  private static final String DELAY_FRACTION = "vadelma.delayFraction";

  public InstrumentationOptions {
    if (!(delayFraction >= 0 && delayFraction <= 1)) {
      throw new IllegalArgumentException(
          DELAY_FRACTION + " is " + delayFraction + "; it must be from 0 to 1");
    }
  }

  /** Parses system properties. An absent or empty property leaves its feature off. */
  static InstrumentationOptions parseProperties(Properties properties) {
    String directory = properties.getProperty(TRUTH_DIRECTORY, "");
    return new InstrumentationOptions(
        directory.isEmpty() ? null : Path.of(directory),
        Arrays.stream(properties.getProperty(DISABLE, "").split(","))
            .filter(name -> !name.isEmpty())
            .map(Mechanism::valueOf)
            .collect(Collectors.toSet()),
        Double.parseDouble(properties.getProperty(DELAY_FRACTION, "0")));
  }

  /** Returns the arguments that give these options to {@link InstrumentedGatewayMain}. */
  public List<String> toJvmArguments() {
    String names = disabledMechanisms.stream().map(Enum::name).collect(Collectors.joining(","));
    return List.of(
        "-D" + TRUTH_DIRECTORY + "=" + (truthDirectory == null ? "" : truthDirectory),
        "-D" + DISABLE + "=" + names,
        "-D" + DELAY_FRACTION + "=" + delayFraction);
  }

  /** Creates the hooks for one start of one gateway. */
  public Instrumentation createInstrumentation() throws IOException {
    UnaryOperator<StorageTransport> delay =
        transport ->
            delayFraction == 0 ? transport : new DelayingTransport(transport, delayFraction);
    UnaryOperator<ShardEnvironment> control =
        environment -> ControlMechanisms.disableMechanisms(environment, disabledMechanisms);
    if (truthDirectory == null) {
      return new Instrumentation(ShardObserver.NONE, control, delay);
    }
    var writer = new GroundTruthWriter(truthDirectory, TruthEvent::getTimeMicros);
    return new Instrumentation(
        writer, control, transport -> writer.observeRequests(delay.apply(transport)));
  }
}
