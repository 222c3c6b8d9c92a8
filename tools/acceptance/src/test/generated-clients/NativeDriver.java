import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.openapitools.client.ApiClient;

/** Runs {@link Driver} with the client of {@code --library native}. */
public final class NativeDriver {
  public static void main(String[] arguments) throws Exception {
    String token = Files.readString(Path.of(arguments[2])).strip();
    var client = new ApiClient();
    client.updateBaseUri(arguments[0]);
    client.setHttpClientBuilder(HttpClient.newBuilder().sslContext(createContext(arguments[1])));
    client.setRequestInterceptor(request -> request.header("Authorization", "Bearer " + token));
    Driver.executeCommands(client);
  }

  private static SSLContext createContext(String caFile) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    try (var input = Files.newInputStream(Path.of(caFile))) {
      var certificates = CertificateFactory.getInstance("X.509");
      store.setCertificateEntry("ca", certificates.generateCertificate(input));
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return context;
  }
}
