package dev.fermata.benchmarks.peers;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.fermata.core.port.CallTransport;
import dev.fermata.http.Port;
import dev.fermata.http.Request;
import dev.fermata.http.Response;
import dev.fermata.http.Server;
import dev.fermata.node.calls.HttpCallTransport;
import dev.fermata.node.calls.ServiceCredentials;
import dev.fermata.node.loop.Halt;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import dev.fermata.verification.history.Json;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * One event loop of a server that has a purchase's HTTP exchanges and nothing else: the submission,
 * the wait, the calls and the approval. It stores nothing and decides nothing, and speaks HTTP with
 * the code that a node does.
 */
final class Relay implements Request.Handler {
  private static final int MAX_SOCKETS = 8_192;

  private final LaneLoop loop;
  private final CallTransport callTransport;
  private final String stubs;
  private final Map<String, Pending> purchases;

  /** A purchase is over when each call has its response, and the approval has come. */
  private record Pending(AtomicInteger missing, CompletableFuture<Boolean> over) {
    void countOne() {
      if (missing.decrementAndGet() == 0) {
        over.complete(true);
      }
    }
  }

  private Relay(
      LaneLoop loop, CallTransport callTransport, String stubs, Map<String, Pending> purchases) {
    this.loop = loop;
    this.callTransport = callTransport;
    this.stubs = stubs;
    this.purchases = purchases;
  }

  /** Takes the stubs' URL, the first port, and how many loops there are, each with its own port. */
  static void main(String[] args) throws IOException {
    var urls = Servers.urls(Integer.parseInt(args[1]), Integer.parseInt(args[2]));
    var threads = new Threads(urls.size(), Halt::because);
    var purchases = new ConcurrentHashMap<String, Pending>();
    for (int i = 0; i < urls.size(); i++) {
      var loop = threads.loops().get(i);
      var outside = new HttpCallTransport(loop, ServiceCredentials.NONE, MAX_SOCKETS);
      var server =
          new Server(
              loop,
              new Relay(loop, outside, args[0], purchases),
              null,
              Server.Limits.lenient(MAX_SOCKETS));
      var address = new InetSocketAddress(urls.get(i).getHost(), urls.get(i).getPort());
      Port.open(threads.acceptor(), address, List.of(server));
    }
  }

  @Override
  public Request.Body begin(Request request) {
    return new Request.Body() {
      private ByteString body = ByteString.EMPTY;

      @Override
      public void add(ByteBuf chunk) {
        body = body.concat(UnsafeByteOperations.unsafeWrap(ByteBufUtil.getBytes(chunk)));
      }

      @Override
      public void end() {
        serve(request, body);
      }
    };
  }

  @Override
  public void refuse(Request request, int status) {
    respond(request, status, "", "refused");
  }

  private void serve(Request request, ByteString body) {
    var target = request.target();
    int query = target.indexOf('?');
    var id = target.substring(target.lastIndexOf('/') + 1, query < 0 ? target.length() : query);
    var pending = purchases.get(id);
    if (pending == null && target.startsWith("/v1/workflows/") && !body.isEmpty()) {
      start(id, body);
      respond(request, 202, id, "running");
    } else if (pending == null) {
      respond(request, 200, id, "committed"); // A read, or a repeat.
    } else if (target.startsWith("/v1/replies/")) {
      pending.countOne();
      respond(request, 200, id, "running");
    } else {
      Runnable ack =
          () -> {
            respond(request, 200, id, "committed");
            purchases.remove(id);
          };
      var _ = pending.over().thenRunAsync(ack, loop);
    }
  }

  private void start(String id, ByteString submission) {
    var input = Json.parse(submission.toStringUtf8()).path("input");
    var suppliers = input.path("suppliers");
    var pending = new Pending(new AtomicInteger(suppliers.size() + 3), new CompletableFuture<>());
    purchases.put(id, pending);
    var order = "{\"order\":\"" + id + "\",";
    var summary = order + "\"buyer\":" + input.path("buyer") + ",\"listValue\":1}";
    call(id, "approve", "approver/approve", summary, pending);
    call(id, "check", "credit/check", summary, pending);
    var lines = "\"lines\":" + input.path("lines");
    for (var supplier : suppliers) {
      var name = supplier.path("name").asText();
      call(id, name, "supplier/quote", order + lines + ",\"supplier\":\"" + name + "\"}", pending);
    }
  }

  private void call(String id, String name, String path, String body, Pending pending) {
    var json = ByteString.copyFromUtf8(body);
    var post = new CallTransport.Post("stubs", stubs, path, id, id + "/" + name, id, "", json, 0);
    callTransport.send(post, _ -> pending.countOne());
  }

  private static void respond(Request request, int status, String id, String state) {
    var body = ByteString.copyFromUtf8("{\"id\":\"" + id + "\",\"state\":\"" + state + "\"}");
    request.respond(new Response(status, "application/json", List.of(), body));
  }
}
