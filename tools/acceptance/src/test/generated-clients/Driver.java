import com.google.gson.Gson;
import java.io.BufferedReader;
import java.io.File;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import org.openapitools.client.ApiClient;
import org.openapitools.client.ApiException;
import org.openapitools.client.ApiResponse;
import org.openapitools.client.api.DefaultApi;
import org.openapitools.client.model.Envelope;

/**
 * Runs GeneratedClientTest's commands with a generated Java client. The lines, and the arguments of
 * the two main classes, are those of driver.py.
 */
public final class Driver {
  private record Command(
      String operation,
      String id,
      String body,
      String media_type,
      String if_match,
      String if_none_match,
      Integer partition) {}

  private record Result(int status, String etag, String body) {}

  static void executeCommands(ApiClient client) throws Exception {
    var api = new DefaultApi(client);
    var gson = new Gson();
    var input = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      System.out.println(gson.toJson(executeCommand(api, gson.fromJson(line, Command.class))));
    }
    // The HTTP library's threads would keep the process for another minute.
    System.exit(0);
  }

  private static Result executeCommand(DefaultApi api, Command command) throws Exception {
    try {
      ApiResponse<?> response = callOperation(api, command);
      return new Result(
          response.getStatusCode(),
          response.getHeaders().getOrDefault("etag", List.of()).stream().findAny().orElse(null),
          response.getData() instanceof File file
              ? Base64.getEncoder().encodeToString(Files.readAllBytes(file.toPath()))
              : null);
    } catch (ApiException e) {
      return new Result(e.getCode(), null, null);
    }
  }

  private static ApiResponse<?> callOperation(DefaultApi api, Command command) throws Exception {
    String id = command.id();
    String idempotencyKey = UUID.randomUUID().toString();
    String ifMatch = command.if_match();
    String ifNoneMatch = command.if_none_match();
    return switch (command.operation()) {
      case "storeRecord" -> {
        var envelope = new Envelope().bodyBase64(command.body()).mediaType(command.media_type());
        yield api.storeRecordWithHttpInfo(id, idempotencyKey, envelope, ifMatch, ifNoneMatch);
      }
      case "fetchRecord" -> api.fetchRecordWithHttpInfo(id, ifMatch, ifNoneMatch);
      case "fetchRecordMetadata" -> api.fetchRecordMetadataWithHttpInfo(id, ifMatch, ifNoneMatch);
      case "deleteRecord" -> api.deleteRecordWithHttpInfo(id, idempotencyKey, ifMatch, ifNoneMatch);
      case "exportPartition" -> api.exportPartitionWithHttpInfo(command.partition());
      default ->
          (ApiResponse<?>)
              DefaultApi.class.getMethod(command.operation() + "WithHttpInfo").invoke(api);
    };
  }
}
