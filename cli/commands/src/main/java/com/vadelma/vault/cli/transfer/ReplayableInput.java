package com.vadelma.vault.cli.transfer;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import javax.crypto.Cipher;
import javax.crypto.KeyGenerator;
import javax.crypto.SecretKey;
import javax.crypto.spec.IvParameterSpec;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Input that is read twice, with the same result. The second pass returns a chunk only if it has
 * the SHA-256 that it had in the first, so a file that is overwritten meanwhile gives an error.
 *
 * <p>A pipe is copied to a spool file, which has no name and is encrypted under a key that exists
 * only in this object. Not thread-safe.
 */
final class ReplayableInput implements Closeable {
  private static final int CHUNK_BYTES = 1 << 20;

  private final InputStream source;
  private final InputStream stored;
  private final @Nullable FileChannel spool;
  private final @Nullable SecretKey spoolKey;
  private final Queue<byte[]> checksums = new ArrayDeque<>();

  private ReplayableInput(
      InputStream source,
      InputStream stored,
      @Nullable FileChannel spool,
      @Nullable SecretKey spoolKey) {
    this.source = source;
    this.stored = stored;
    this.spool = spool;
    this.spoolKey = spoolKey;
  }

  /** {@code source} is at the start of {@code file}. The caller closes it after the first pass. */
  static ReplayableInput ofFile(Path file, InputStream source) throws IOException {
    return new ReplayableInput(source, Files.newInputStream(file), null, null);
  }

  /** The caller closes {@code source} after the first pass. */
  static ReplayableInput ofPipe(InputStream source) throws IOException {
    try {
      Path spoolFile = Files.createTempFile("vadelma-import", null);
      var channel = FileChannel.open(spoolFile, StandardOpenOption.READ, StandardOpenOption.WRITE);
      Files.delete(spoolFile);
      return new ReplayableInput(
          source,
          Channels.newInputStream(channel),
          channel,
          KeyGenerator.getInstance("AES").generateKey());
    } catch (IOException e) {
      throw new IOException(describeSpoolFailure(e), e);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks AES", e);
    }
  }

  /** Returns a stream that throws UncheckedIOException if the spool file cannot be written. */
  InputStream openFirstPass() {
    Cipher cipher = createSpoolCipher();
    return new ChunkStream(
        () -> {
          byte[] chunk = source.readNBytes(CHUNK_BYTES);
          checksums.add(DigestUtils.sha256(chunk));
          if (cipher != null && chunk.length > 0) {
            appendToSpool(ByteBuffer.wrap(cipher.update(chunk)));
          }
          return chunk;
        },
        () -> {});
  }

  /** Call this after the first pass has reached the end. Closing the result closes this input. */
  InputStream openSecondPass() throws IOException {
    Cipher cipher = createSpoolCipher();
    if (spool != null) {
      spool.position(0);
    }
    return new ChunkStream(
        () -> {
          byte[] bytes = stored.readNBytes(CHUNK_BYTES);
          byte[] chunk = cipher == null || bytes.length == 0 ? bytes : cipher.update(bytes);
          if (!Arrays.equals(DigestUtils.sha256(chunk), checksums.remove())) {
            throw new IOException("the input has changed since its checksums were verified");
          }
          return chunk;
        },
        this);
  }

  @Override
  public void close() throws IOException {
    stored.close();
  }

  private void appendToSpool(ByteBuffer bytes) {
    try {
      while (bytes.hasRemaining()) {
        Objects.requireNonNull(spool).write(bytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(describeSpoolFailure(e), e);
    }
  }

  private static String describeSpoolFailure(IOException failure) {
    return "cannot write a temporary copy in %s (%s); import a file, or set VADELMA_OPTS=-Djava.io.tmpdir=DIR"
        .formatted(System.getProperty("java.io.tmpdir"), failure);
  }

  /**
   * Returns the cipher for both directions, or null without a spool file. The key encrypts one
   * stream, so the counter may start at zero.
   */
  private @Nullable Cipher createSpoolCipher() {
    if (spoolKey == null) {
      return null;
    }
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(Cipher.ENCRYPT_MODE, spoolKey, new IvParameterSpec(new byte[16]));
      return cipher;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks AES-CTR", e);
    }
  }

  /** Concatenates chunks up to the first that is shorter than {@link #CHUNK_BYTES}. */
  private static final class ChunkStream extends InputStream {
    private final IOSupplier<byte[]> chunks;
    private final Closeable resource;
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private boolean isLastChunk;

    ChunkStream(IOSupplier<byte[]> chunks, Closeable resource) {
      this.chunks = chunks;
      this.resource = resource;
    }

    @Override
    public int read() throws IOException {
      return fillChunk() ? Byte.toUnsignedInt(chunk.get()) : -1;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
      if (length > 0 && !fillChunk()) {
        return -1;
      }
      int count = Math.min(length, chunk.remaining());
      chunk.get(target, offset, count);
      return count;
    }

    @Override
    public void close() throws IOException {
      resource.close();
    }

    private boolean fillChunk() throws IOException {
      if (!chunk.hasRemaining() && !isLastChunk) {
        chunk = ByteBuffer.wrap(chunks.get());
        isLastChunk = chunk.remaining() < CHUNK_BYTES;
      }
      return chunk.hasRemaining();
    }
  }
}
