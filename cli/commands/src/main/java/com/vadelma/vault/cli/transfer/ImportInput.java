package com.vadelma.vault.cli.transfer;

import com.vadelma.vault.common.ConfigException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.CloseShieldInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Opens the input of an import. A digest, a gzip or zip checksum and an authentication tag each
 * cover a whole file, so an input that has one is read twice: first to verify all of it, then for
 * its records.
 */
final class ImportInput {
  private static final byte[] GZIP_MAGIC = {0x1f, (byte) 0x8b};

  /** What {@link LineWriter} starts with: no name, time, level or operating system (RFC 1952). */
  private static final byte[] EXPORT_GZIP_HEADER = HexFormat.of().parseHex("1f8b08000000000000ff");

  private final InputFile file;
  private final @Nullable PrivateKey privateKey;
  private boolean hasExportGzipHeader;

  /** Throws ConfigException if {@code keys} cannot decrypt or authenticate {@code file}. */
  ImportInput(InputFile file, BackupKeys keys) {
    keys.checkFile(file);
    if (file.isEncrypted() && keys.privateKey() == null) {
      throw new ConfigException(file + " is encrypted; add --private-key");
    }
    this.file = file;
    this.privateKey = file.isEncrypted() ? keys.privateKey() : null;
  }

  /**
   * Returns the plain bytes.
   *
   * @throws IOException if any check of the input fails; the message names the next step
   */
  InputStream openVerified() throws IOException {
    Path path = file.path();
    var source = new PushbackInputStream(StandardStreams.openInput(path), GZIP_MAGIC.length);
    try {
      if (!isGzip(source) && file.sha256() == null && !file.isZipMember() && privateKey == null) {
        return source;
      }
      boolean isFile = !path.equals(StandardStreams.STANDARD_INPUT) && Files.isRegularFile(path);
      InputStream replay =
          verifyInput(
              isFile ? ReplayableInput.ofFile(path, source) : ReplayableInput.ofPipe(source));
      source.close();
      return replay;
    } catch (IOException e) {
      source.close();
      throw e;
    }
  }

  /**
   * Returns whether the opened input has the name or the gzip header of a vault's export, and
   * belongs to no bulk export. Other programs can write both, so this is no proof.
   */
  boolean resemblesExport() {
    return (hasExportGzipHeader || ExportManifest.isPartName(file.path()))
        && file.role() != InputFile.Role.DELETIONS
        && file.exportTimeMicros() == VersionTable.NO_TIME;
  }

  /** Returns the plain bytes of a file that is not encrypted, without any check. */
  static InputStream openUnverified(InputFile file) throws IOException {
    InputStream stored = Files.newInputStream(file.path());
    try {
      return new ImportInput(file, BackupKeys.NONE).decodeContent(stored);
    } catch (IOException e) {
      stored.close();
      throw e;
    }
  }

  /** Recognizes gzip also if one byte of its magic number is damaged; no JSON text has either. */
  private boolean isGzip(PushbackInputStream input) throws IOException {
    byte[] start = input.readNBytes(GZIP_MAGIC.length);
    input.unread(start);
    return start.length == 0
        ? file.toString().endsWith(".gz")
        : start[0] == GZIP_MAGIC[0] || (start.length > 1 && start[1] == GZIP_MAGIC[1]);
  }

  private InputStream verifyInput(ReplayableInput input) throws IOException {
    try {
      checkContent(input.openFirstPass());
    } catch (UncheckedIOException e) {
      input.close();
      throw new IOException(e.getMessage(), e);
    } catch (IOException | RuntimeException e) {
      // The gzip and ASN.1 parsers report some damage with unchecked exceptions.
      input.close();
      throw new IOException(
          "it fails verification (%s); replace it with an intact copy%s"
              .formatted(
                  e instanceof EOFException ? "it is truncated" : e.getMessage(),
                  privateKey == null ? "" : ", or check the key"),
          e);
    }
    return decodeContent(input.openSecondPass());
  }

  private void checkContent(InputStream stored) throws IOException {
    MessageDigest digest = DigestUtils.getSha256Digest();
    var checked = new CheckedInputStream(new DigestInputStream(stored, digest), new CRC32());
    try (InputStream plain = decodeContent(CloseShieldInputStream.wrap(checked))) {
      plain.transferTo(OutputStream.nullOutputStream());
    }
    checked.transferTo(OutputStream.nullOutputStream());
    if (file.sha256() != null && !file.sha256().equals(HexFormat.of().formatHex(digest.digest()))) {
      throw new IOException("its SHA-256 is not the one in " + ExportManifest.FILE_NAME);
    }
    // The JDK's zip file system does not check the checksums of members.
    if (file.isZipMember()
        && checked.getChecksum().getValue() != (Long) Files.getAttribute(file.path(), "zip:crc")) {
      throw new IOException("its CRC-32 is not the one in the zip archive");
    }
  }

  private InputStream decodeContent(InputStream stored) throws IOException {
    var decrypted =
        new PushbackInputStream(
            privateKey == null ? stored : BackupEncryption.openDecryption(stored, privateKey),
            EXPORT_GZIP_HEADER.length);
    byte[] header = decrypted.readNBytes(EXPORT_GZIP_HEADER.length);
    decrypted.unread(header);
    hasExportGzipHeader = Arrays.equals(header, EXPORT_GZIP_HEADER);
    return isGzip(decrypted)
        ? GzipCompressorInputStream.builder()
            .setInputStream(decrypted)
            .setDecompressConcatenated(true)
            .get()
        : decrypted;
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
