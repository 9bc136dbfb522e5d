package dev.fermata.spring;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fermata.client.AttemptFailedException;
import dev.fermata.client.Client;
import dev.fermata.client.PulledCall;
import dev.fermata.client.Worker;
import dev.fermata.client.json.JsonValues;
import dev.fermata.spring.Operations.Handler;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.context.SmartLifecycle;

/** Claims the calls of the application's services while it runs, with one worker for each. */
final class PullingWorkers implements SmartLifecycle, DisposableBean {
  private final Invoker invoker;
  private final Map<String, Worker.Builder> services = new TreeMap<>();
  private volatile List<Worker> running = List.of();

  PullingWorkers(Client client, Invoker invoker, FermataProperties.Pull settings) {
    this.invoker = invoker;
    invoker.handlers.forEach(
        (path, handler) -> {
          var names = path.split("/", 3);
          services
              .computeIfAbsent(names[1], client::worker)
              .concurrency(settings.concurrency())
              .lease(settings.lease())
              .on(names[2], JsonNode.class, (body, call) -> serve(handler, body, call));
        });
  }

  @Override
  public void start() {
    LoggerFactory.getLogger(FermataService.class)
        .info("This application claims the calls of {}", invoker.handlers.keySet());
    running = services.values().stream().map(Worker.Builder::start).toList();
  }

  /** Waits for the calls that are running, while the beans that they need still exist. */
  @Override
  public void stop() {
    running.forEach(Worker::stopClaiming);
    running.forEach(Worker::close);
    running = List.of();
  }

  @Override
  public boolean isRunning() {
    return !running.isEmpty();
  }

  @Override
  public void destroy() {
    invoker.close();
  }

  private @Nullable JsonNode serve(Handler handler, JsonNode body, PulledCall pulled) {
    var call =
        new ServiceCall(
            pulled.id(),
            pulled.idempotencyKey(),
            pulled.namespace(),
            pulled.workflowId(),
            pulled.replyToken(),
            pulled::isCancelled);
    try {
      var request = Invoker.readsBody(handler) ? Invoker.read(handler, () -> body) : body;
      var answer = invoker.invoke(handler, request, call);
      if (call.isDeferred()) {
        pulled.answerLater();
      }
      return JsonValues.parse(answer);
    } catch (BusyException e) {
      throw AttemptFailedException.busy(String.valueOf(e.getMessage()));
    } catch (CallRefusedException e) {
      throw new AttemptFailedException(e.status(), String.valueOf(e.getMessage()));
    }
  }
}
