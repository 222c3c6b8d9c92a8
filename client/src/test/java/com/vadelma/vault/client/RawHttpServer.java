package com.vadelma.vault.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;

/** An HTTPS server that sends the exact bytes that a test supplies, valid HTTP/1.1 or not. */
final class RawHttpServer implements AutoCloseable {
  record Request(String method, String path, Map<String, String> headers) {}

  final List<Request> requests = new CopyOnWriteArrayList<>();
  final ClientConfig config;

  /** The connection is closed after a response that contains {@code Connection: close}. */
  volatile Function<Request, String> handler = _ -> formatResponse(200, "", "");

  private final ServerSocket listener;

  RawHttpServer(Path directory) throws Exception {
    X509Bundle authority = MockGateway.createAuthority();
    listener =
        MockGateway.createSslContext(authority)
            .getServerSocketFactory()
            .createServerSocket(0, 64, InetAddress.getByName("127.0.0.1"));
    Path caFile = Files.writeString(directory.resolve("ca.pem"), authority.getCertificatePEM());
    config =
        new ClientConfig(
            List.of(URI.create("https://127.0.0.1:" + listener.getLocalPort())), caFile, "token");
    Thread.startVirtualThread(this::acceptConnections);
  }

  /** Returns a gateway's response for a record. Each line of {@code headers} ends with CRLF. */
  static String formatResponse(int status, String headers, String body) {
    return "HTTP/1.1 %d Status\r\nVadelma-Shard: 0\r\nETag: \"7\"\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(status, headers, body.length(), body);
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket socket = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(socket));
      }
    } catch (IOException e) {
      // The test has closed the listener.
    }
  }

  private void serveConnection(Socket socket) {
    try (socket) {
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      for (String line = input.readLine(); line != null; line = input.readLine()) {
        Request request = readRequest(line, input);
        requests.add(request);
        String response = handler.apply(request);
        socket.getOutputStream().write(response.getBytes(ISO_8859_1));
        if (response.contains("Connection: close")) {
          return;
        }
      }
    } catch (IOException e) {
      // The client has closed the connection.
    }
  }

  private static Request readRequest(String requestLine, BufferedReader input) throws IOException {
    var headers = new TreeMap<String, String>(String.CASE_INSENSITIVE_ORDER);
    input
        .lines()
        .takeWhile(line -> !line.isEmpty())
        .map(line -> line.split(": ", 2))
        .forEach(field -> headers.put(field[0], field[1]));
    long _ = input.skip(Long.parseLong(headers.getOrDefault("Content-Length", "0")));
    String[] parts = requestLine.split(" ", 3);
    return new Request(parts[0], parts[1], headers);
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }
}
