package com.vadelma.vault.gateway.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.vadelma.vault.common.Credentials;
import com.vadelma.vault.common.Credentials.Credential;
import com.vadelma.vault.shard.api.Operation;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The rule that keeps the id prefix {@code east} from admitting {@code eastlake/}.
 *
 * <p>A stored prefix is always compared as bytes, so each release gives it one meaning. The rule
 * applies when a credential is issued: {@code east} is stored as the prefix {@code east/} and the
 * exact id {@code east}.
 */
public final class IdPrefixes {
  private static final Pattern FINAL_SEPARATOR = Pattern.compile("[\\p{Punct} ]\\z");

  private IdPrefixes() {}

  /** Returns whether a longer name can start with {@code prefix}. */
  public static boolean isUnterminated(String prefix) {
    return !FINAL_SEPARATOR.matcher(prefix).find()
        && prefix.getBytes(UTF_8).length < Operation.MAX_ID_BYTES;
  }

  public static String terminatePrefix(String prefix) {
    return isUnterminated(prefix) ? prefix + "/" : prefix;
  }

  /** Returns the {@code prefixes} that admit longer names although nobody asked for that. */
  public static List<String> listUnsafePrefixes(
      List<String> prefixes, @Nullable Boolean bytePrefixes) {
    return Boolean.TRUE.equals(bytePrefixes)
        ? List.of()
        : prefixes.stream().filter(IdPrefixes::isUnterminated).toList();
  }

  /** Returns a warning for {@code vadelma status}. It names no credential, as monitors read it. */
  public static Optional<String> describeUnsafeCredentials(Credentials credentials) {
    long count = credentials.credentials().stream().filter(IdPrefixes::isUnsafe).count();
    return count == 0
        ? Optional.empty()
        : Optional.of(
            "credentials with an id prefix that also admits longer names, as east admits eastlake/: %d; run 'vadelma credentials list'"
                .formatted(count));
  }

  private static boolean isUnsafe(Credential credential) {
    return !listUnsafePrefixes(credential.idPrefixes(), credential.bytePrefixes()).isEmpty();
  }
}
