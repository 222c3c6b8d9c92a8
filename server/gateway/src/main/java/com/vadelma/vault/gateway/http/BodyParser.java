package com.vadelma.vault.gateway.http;

import com.vadelma.vault.gateway.routing.MemoryBudget;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the parsing of large bodies off one event loop, which also carries the links between
 * gateways. The memory budget bounds the workers' queue, since each body holds a reservation.
 */
final class BodyParser {
  private static final Logger LOG = LoggerFactory.getLogger(BodyParser.class);

  private final Executor loop;
  private final Executor workers;

  BodyParser(Executor loop, Executor workers) {
    this.loop = loop;
    this.workers = workers;
  }

  /**
   * Runs {@code parser}, which reads {@code byteCount} bytes and throws {@link ProblemException} to
   * refuse them. Then calls one of the consumers on the event loop.
   */
  <T> void parseBody(
      int byteCount, Supplier<T> parser, Consumer<T> onResult, Consumer<Reply> onRefusal) {
    if (byteCount <= MemoryBudget.MAX_SMALL_BYTES) {
      runParser(parser, onResult, onRefusal).run();
    } else {
      workers.execute(() -> loop.execute(runParser(parser, onResult, onRefusal)));
    }
  }

  private static <T> Runnable runParser(
      Supplier<T> parser, Consumer<T> onResult, Consumer<Reply> onRefusal) {
    try {
      T result = parser.get();
      return () -> onResult.accept(result);
    } catch (ProblemException e) {
      return () -> onRefusal.accept(e.getReply());
    } catch (RuntimeException e) {
      // Omits the message, which may quote the body.
      LOG.error("Parsing a body failed with {}", e.getClass().getName());
      return () -> onRefusal.accept(Reply.ofProblem(Problem.INTERNAL_ERROR));
    }
  }
}
