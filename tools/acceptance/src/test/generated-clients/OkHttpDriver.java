import java.nio.file.Files;
import java.nio.file.Path;
import org.openapitools.client.ApiClient;

/** Runs {@link Driver} with the generator's default library. */
public final class OkHttpDriver {
  public static void main(String[] arguments) throws Exception {
    var client = new ApiClient().setBasePath(arguments[0]);
    client.setSslCaCert(Files.newInputStream(Path.of(arguments[1])));
    client.setBearerToken(Files.readString(Path.of(arguments[2])).strip());
    Driver.executeCommands(client);
  }
}
