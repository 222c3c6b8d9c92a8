package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;

/** An HTTPS server on the loopback interface whose answers to record requests a test supplies. */
final class MockGateway implements AutoCloseable {
  final List<HttpExchange> recordRequests = new CopyOnWriteArrayList<>();
  volatile HttpHandler handler = exchange -> respond(exchange, 201, "");
  volatile String routing = "{}";
  volatile HttpHandler probeHandler = exchange -> respond(exchange, 200, routing);
  private final HttpsServer server;

  static SSLContext createSslContext(X509Bundle authority) throws Exception {
    X509Bundle certificate =
        new CertificateBuilder()
            .subject("CN=gateway")
            .addSanIpAddress("127.0.0.1")
            .buildIssuedBy(authority);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(certificate.toKeyManagerFactory().getKeyManagers(), null, null);
    return context;
  }

  MockGateway(X509Bundle authority) throws Exception {
    server = HttpsServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(createSslContext(authority)));
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/v1/routing", exchange -> probeHandler.handle(exchange));
    server.createContext("/v1/time", exchange -> probeHandler.handle(exchange));
    server.createContext(
        "/v1/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          recordRequests.add(exchange);
          handler.handle(exchange);
        });
    server.start();
  }

  static X509Bundle createAuthority() throws Exception {
    return new CertificateBuilder()
        .subject("CN=authority")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  static void respond(HttpExchange exchange, int status, String body) throws IOException {
    exchange.getResponseHeaders().add("Vadelma-Shard", "1");
    respondAsProxy(exchange, status, body);
  }

  static void respondAsProxy(HttpExchange exchange, int status, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    exchange.getResponseHeaders().add("ETag", "\"7\"");
    exchange.sendResponseHeaders(status, bytes.length == 0 ? -1 : bytes.length);
    exchange.getResponseBody().write(bytes);
    exchange.close();
  }

  /** Answers with {@code statuses} in turn and then repeats the last; 0 drops the connection. */
  void respondInTurn(int... statuses) {
    recordRequests.clear();
    handler =
        exchange -> {
          int status = statuses[Math.min(recordRequests.size(), statuses.length) - 1];
          if (status == 0) {
            throw new IOException("the test drops this connection");
          }
          respond(exchange, status, "");
        };
  }

  List<String> listHeaderValues(String name) {
    return recordRequests.stream()
        .map(request -> request.getRequestHeaders().getFirst(name))
        .toList();
  }

  URI getUrl() {
    return URI.create("https://127.0.0.1:" + server.getAddress().getPort());
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
