package dev.fermata.verification.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.fermata.core.sandbox.Guard;
import dev.fermata.http.Port;
import dev.fermata.memory.SoloCluster;
import dev.fermata.node.gateway.AccessMode;
import dev.fermata.node.gateway.Gateway;
import dev.fermata.node.gateway.Meters;
import dev.fermata.node.gateway.RequestMemory;
import dev.fermata.node.loop.LaneLoop;
import dev.fermata.node.loop.Threads;
import dev.fermata.node.security.AuditLogs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The real gateway, over a real socket, before a whole cluster in virtual time. An input is a
 * request line without its version, headers, an empty line and a body. It must be answered, or hung
 * up on, and never with a 500. One that begins with "!" is sent however broken it is.
 */
final class HttpTarget implements Target {
  private static final int INPUTS_A_CLUSTER = 20_000;
  private static final long TIMEOUT_SECONDS = 30;
  private static final Meters METERS = new Meters();
  private static final AuditLogs AUDIT = AuditLogs.in(Path.of("target", "fuzz-audit"));
  private static final Pattern LENGTH = Pattern.compile("\r\ncontent-length: (\\d+)");

  private static final List<String> METHODS = List.of("PUT", "POST", "DELETE", "OPTIONS");
  private static final Predicate<String> HEADER =
      Pattern.compile("[\\w-]+:[ -~]*").asMatchPredicate();
  private static final HexFormat HEX = HexFormat.of();

  /** These would have the node wait for more bytes, or leave HTTP/1.1. */
  private static final Pattern FRAMING =
      Pattern.compile("(?i)^\\W*(HEAD|PRI|CONNECT)|transfer-enc|content-len|upgrade|expect");

  private final ByteBuffer buffer = ByteBuffer.allocate(1 << 16);
  private volatile Throwable failure;
  private Threads threads;
  private Shop shop;
  private SoloCluster cluster;
  private InetSocketAddress address;
  private SocketChannel socket;
  private long inputs;

  HttpTarget() {
    open();
  }

  @Override
  public List<byte[]> seeds() {
    return Stream.of(
            "PUT /v1/workflows/p%C3%B6\ntraceparent: 00-0\n\n{\"type\":\"purchase\",\"input\":"
                + Shop.ORDER
                + "}",
            "GET /v1/workflows/po2?wait=1.5s",
            "DELETE /v1/workflows/po3",
            "PUT /v1/transactions/t\n\n" + Shop.STOCK,
            "PUT /v1/transactions/u\n\n" + Shop.TAKE,
            "POST /v1/reads\n\n{\"queries\":[{\"channel\":\"notes\",\"match\":{\"n\":2}},"
                + "{\"channel\":\"stock\",\"key\":\"i\"}],\"limit\":1,\"after\":null}",
            "POST /v1/replies/" + shop.tokens.getLast() + "?status=200\n\n{\"approved\":true}",
            "GET /v1/placement?key=i&workflow=w",
            "GET /v1/cluster\nOrigin: http://localhost\nAuthorization: Bearer x",
            "GET /v1/workflows?state=running&type=purchase&prefix=p&after=a&limit=2",
            "GET /v1/inspections/po2",
            "GET /v1/admin/journals/po1",
            "GET /v1/activity",
            "!GET /health/live\nConnection: close",
            "GET /console/console.js",
            "GET /health/ready",
            "POST /v1/admin/founding\n\n{\"peers\":[\"n1:7101\"],\"shards\":2,\"replicas\":1}",
            "POST /v1/admin/programs?service=credit%3Dh2c://c:1/p\n\nPK\3\4",
            "POST /v1/admin/backups\n\n\20\1",
            "POST /v1/admin/backups\n\n\10\1\31anybytes",
            "PUT /v1/admin/drains/n1",
            "POST /v1/admin/vouch")
        .map(request -> request.getBytes(UTF_8))
        .toList();
  }

  @Override
  public void take(byte[] input) {
    var parts = new String(input, ISO_8859_1).split("\n\n", 2);
    var head = parts[0].replace("\r", "").strip();
    var body = parts.length == 1 ? "" : parts[1];
    if (FRAMING.matcher(head).find()) {
      return;
    }
    if (++inputs % INPUTS_A_CLUSTER == 0 || failure != null) {
      close();
      open();
    }
    var lines =
        ((head.startsWith("!") ? head.substring(1) : tidy(head)) + "\nHost: localhost")
            .replaceFirst("\n", " HTTP/1.1\n");
    var request = lines + "\nContent-Length: " + body.length() + "\n\n";
    var response = exchange(request.replace("\n", "\r\n") + body);
    if (failure != null || response.startsWith("500", "HTTP/1.1 ".length())) {
      throw new AssertionError(head + " was answered with " + response, failure);
    }
  }

  /** Mends what Netty's parser would hang up on, since a new connection costs ten inputs' time. */
  private static String tidy(String head) {
    var lines = head.split("\n", -1);
    var words = lines[0].split(" ", 2);
    var tidy = new StringBuilder(METHODS.contains(words[0]) ? words[0] : "GET").append(' ');
    var path = words.length == 2 && words[1].startsWith("/") ? words[1] : "/";
    path.chars()
        .forEach(
            c ->
                tidy.append(c > ' ' && c < 0x7f ? "" + (char) c : "%" + HEX.toHexDigits((byte) c)));
    Stream.of(lines).skip(1).filter(HEADER).forEach(header -> tidy.append('\n').append(header));
    return tidy.toString();
  }

  private String exchange(String request) {
    if (!socket.isOpen()) {
      connect();
    }
    var talk = new Talk(ByteBuffer.wrap(request.getBytes(ISO_8859_1)));
    loop().execute(talk);
    return talk.over.orTimeout(TIMEOUT_SECONDS, SECONDS).join();
  }

  /** The client's side. It runs on the gateway's thread, which saves most hand-overs. */
  private final class Talk implements Runnable {
    private final ByteBuffer unsent;
    private final StringBuilder response = new StringBuilder();
    private final CompletableFuture<String> over = new CompletableFuture<>();
    private int round;

    Talk(ByteBuffer unsent) {
      this.unsent = unsent;
    }

    @Override
    public void run() {
      boolean hungUp = !trade();
      if (hungUp || response.indexOf("connection: close") >= 0) {
        hangUp();
      }
      if (hungUp || isWhole(response) || failure != null) {
        over.complete(response.toString());
      } else if (!over.isDone()) {
        // Time leaps only for a request that is clearly waiting for it.
        long millis = 1L << Math.clamp(++round - 20, 0, 13);
        loop().run(() -> cluster.scheduler().runFor(millis));
        loop().after(round < 26 ? 0 : 1, this);
      }
    }

    private boolean trade() {
      try {
        socket.write(unsent);
        boolean open = socket.read(buffer.clear()) >= 0;
        response.append(ISO_8859_1.decode(buffer.flip()));
        return open;
      } catch (IOException _) {
        return false;
      }
    }
  }

  private static boolean isWhole(StringBuilder response) {
    int end = response.indexOf("\r\n\r\n");
    var length = LENGTH.matcher(response).region(0, Math.max(0, end));
    return length.find() && response.length() >= end + 4 + Integer.parseInt(length.group(1));
  }

  private LaneLoop loop() {
    return threads.loops().getFirst();
  }

  private void open() {
    failure = null;
    threads = new Threads(1, thrown -> failure = thrown);
    shop = new Shop();
    cluster = new SoloCluster(1, 2, shop::services);
    var lane = cluster.lane();
    shop.open(cluster.scheduler(), lane);
    var door = new AccessMode.Open("127.0.0.1", List.of());
    var gateway =
        new Gateway(
            loop(),
            door,
            AUDIT,
            lane.clientService(),
            lane.admin(),
            lane.inspector(),
            lane.migrator(),
            lane.triggers(),
            lane.standbyGate(),
            METERS,
            new RequestMemory(lane.scheduler().memory(), 1),
            () -> Guard.NONE);
    try {
      var anyPort = new InetSocketAddress("127.0.0.1", 0);
      address = Port.open(threads.acceptor(), anyPort, List.of(gateway.server(99)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    connect();
  }

  private void connect() {
    try {
      socket = SocketChannel.open(address);
      socket.configureBlocking(false);
      // A reset leaves no port waiting, of which a long run would need more than there are.
      socket.setOption(StandardSocketOptions.SO_LINGER, 0);
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void hangUp() {
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    hangUp();
    threads.close();
  }
}
