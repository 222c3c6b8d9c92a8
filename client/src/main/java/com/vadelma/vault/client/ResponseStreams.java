package com.vadelma.vault.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.Proxy;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** Reads unbounded responses through blocking sockets, which give backpressure. Thread-safe. */
final class ResponseStreams {
  private static final int TIMEOUT_MILLIS = 60_000;
  private static final int MAX_PROBLEM_BYTES = 1 << 16;

  private final Supplier<GatewayTrustManager> trustSource;
  private @Nullable GatewayTrustManager factoryTrust;
  private @Nullable SSLSocketFactory socketFactory;

  ResponseStreams(Supplier<GatewayTrustManager> trustSource) {
    this.trustSource = trustSource;
  }

  InputStream openStream(Gateway gateway, ApiRequest plainRequest) throws IOException {
    ApiRequest request = plainRequest.withNewRequestId();
    String path = request.path();
    if (!path.startsWith("/")) {
      throw new IllegalArgumentException("path must start with '/'");
    }
    var connection =
        (HttpsURLConnection)
            URI.create("https://" + gateway.authority + path)
                .toURL()
                .openConnection(Proxy.NO_PROXY);
    connection.setSSLSocketFactory(getSocketFactory());
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(TIMEOUT_MILLIS);
    connection.setReadTimeout(TIMEOUT_MILLIS);
    connection.setRequestProperty("Authorization", gateway.authorization.toString());
    connection.setRequestMethod(request.method());
    request.headers().forEach(connection::setRequestProperty);
    if (request.body().length > 0) {
      connection.setDoOutput(true);
      try (OutputStream output = connection.getOutputStream()) {
        output.write(request.body());
      }
    }
    int status = connection.getResponseCode();
    String defect = findDefect(request, connection);
    if (defect != null) {
      connection.disconnect();
      throw new IOException(defect);
    }
    if (status == 200) {
      long expectedBytes = request.method().equals("HEAD") ? 0 : connection.getContentLengthLong();
      return new LengthCheckingInputStream(connection.getInputStream(), expectedBytes);
    }
    try (InputStream error =
        Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream())) {
      var response =
          new ApiResponse(status, connection::getHeaderField, error.readNBytes(MAX_PROBLEM_BYTES));
      throw new RefusedException(status, response.describeProblem());
    }
  }

  /** Returns why the response cannot be used as a gateway's answer to {@code request}, or null. */
  private static @Nullable String findDefect(ApiRequest request, HttpsURLConnection connection)
      throws IOException {
    int status = connection.getResponseCode();
    if (status < 200) {
      return "unsupported status " + status;
    }
    if (!request.matchesResponse(connection::getHeaderField)) {
      return ApiRequest.MISMATCH_MESSAGE;
    }
    if (status != 200 || !request.isForRecord()) {
      return null;
    }
    if (connection.getHeaderField(ApiResponse.SHARD_HEADER) == null) {
      return "status 200 is not a gateway's answer; check that any proxy passes Vadelma-Shard on";
    }
    return connection.getContentLengthLong() < 0
            && connection.getHeaderField("transfer-encoding") == null
        ? ApiResponse.UNFRAMED_MESSAGE
        : null;
  }

  /**
   * Returns one lazily created factory, because the JDK reuses a connection only for the same one.
   * A new revocation replaces it.
   */
  private synchronized SSLSocketFactory getSocketFactory() {
    GatewayTrustManager trust = trustSource.get();
    if (socketFactory == null || !trust.equals(factoryTrust)) {
      try {
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {trust}, null);
        factoryTrust = trust;
        socketFactory = context.getSocketFactory();
      } catch (GeneralSecurityException e) {
        throw new IllegalStateException("the JDK has no TLS implementation", e);
      }
    }
    return socketFactory;
  }
}
