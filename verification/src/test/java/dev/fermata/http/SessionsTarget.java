package dev.fermata.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.fermata.verification.fuzz.Target;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.Http2Headers;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The bytes of one HTTP connection, at either end. Nothing may be thrown, and each message that
 * begins must be told exactly once that it has ended or was cut. The first byte chooses the end,
 * and how the rest is split into reads. It lies in the package whose handlers are not public.
 */
public final class SessionsTarget implements Target, Request.Handler {
  private static final ByteString LARGE = ByteString.copyFrom(new byte[70_000]);

  private final List<Runnable> owed = new ArrayList<>();
  private int unended;

  @Override
  public List<byte[]> seeds() {
    var preface = "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    var settings = frame(4, 0, 0, "\0\4\0\0\0\5\0\1\0\0\0\0");
    var steering =
        frame(8, 0, 1, "\0\1\0\0")
            + frame(8, 0, 0, "\0\1\0\0")
            + frame(6, 0, 0, "12345678")
            + frame(3, 0, 3, "\0\0\0\10")
            + frame(7, 0, 0, "\0\0\0\1\0\0\0\0");
    var requests =
        frame(1, 4, 1, "\203\206\204\134\0012")
            + frame(0, 1, 1, "{}")
            + frame(1, 1, 3, "\202\206")
            + frame(9, 4, 3, "\205")
            + frame(1, 4, 5, "\202\206\4\1!");
    var responses = frame(1, 4, 1, "\10\003103") + frame(1, 4, 1, "\210") + frame(0, 1, 1, "{}");
    var upgrade = "GET / HTTP/1.1\r\nUpgrade: h2c\r\nHTTP2-Settings: AAQAAAAF\r\n\r\n";
    return List.of(
            "\1" + settings + responses + steering,
            "\40" + preface + settings + requests + steering,
            "\40" + upgrade + preface + settings + requests + steering,
            "\40PUT ! HTTP/1.1\r\nContent-Length: 1\r\n\r\nxHEAD / HTTP/1.1\r\n\r\n"
                + "PUT /a HTTP/1.1\r\nExpect: 100-continue\r\nTransfer-Encoding: chunked\r\n\r\n"
                + "1\r\nx\r\n0\r\n\r\nGET / HTTP/1.0\r\n\r\n")
        .stream()
        .map(text -> text.getBytes(ISO_8859_1))
        .toList();
  }

  private static String frame(int type, int flags, int stream, String payload) {
    var head = ByteBuffer.allocate(9).putInt(payload.length() << 8 | type).put((byte) flags);
    return new String(head.putInt(stream).array(), ISO_8859_1) + payload;
  }

  @Override
  public void take(byte[] input) {
    if (input.length == 0) {
      return;
    }
    unended = 0;
    var channel = new EmbeddedChannel();
    if (input[0] % 2 == 0) {
      answerOn(channel);
    } else {
      askOn(channel);
    }
    int step = 1 + Byte.toUnsignedInt(input[0]);
    for (int at = 1; at < input.length && channel.isOpen(); at += step) {
      channel.writeInbound(Unpooled.copiedBuffer(input, at, Math.min(step, input.length - at)));
      if (!owed.isEmpty()) {
        owed.removeFirst().run();
      }
    }
    var _ = channel.close();
    while (!owed.isEmpty()) {
      owed.removeFirst().run();
    }
    channel.runPendingTasks();
    channel.checkException();
    channel.finishAndReleaseAll();
    if (unended != 0) {
      throw new AssertionError(unended + " more messages began than ended");
    }
  }

  private void answerOn(EmbeddedChannel channel) {
    new Server(ConnectionLoop.on(channel.eventLoop()), this, null, Server.Limits.of(1))
        .serve(channel, channel.pipeline()::addLast);
  }

  private void askOn(EmbeddedChannel channel) {
    var listener =
        new ClientSession.Listener() {
          @Override
          public void receivedSettings() {}

          @Override
          public void roomChanged() {}
        };
    var session = ClientSession.of(ConnectionLoop.on(channel.eventLoop()), listener);
    channel.pipeline().addLast(session);
    for (var body : List.of(ByteString.EMPTY, LARGE, LARGE.substring(0, 9))) {
      session.send(
          new Call(),
          new HeaderBlock().begin("POST", new byte[0], new byte[0], new byte[] {'/'}),
          body);
    }
  }

  /** A target that begins with "!" is answered before its body, and the others a read later. */
  @Override
  public Request.Body begin(Request request) {
    boolean curt = request.target().startsWith("!");
    if (curt) {
      refuse(request, 403);
    }
    unended++;
    return new Request.Body() {
      @Override
      public void end() {
        unended--;
        if (!curt) {
          owed.add(() -> request.respond(new Response(200, "text/plain", List.of(), LARGE)));
        }
      }

      @Override
      public void cut() {
        unended--;
        if (!curt) {
          refuse(request, 400);
        }
      }
    };
  }

  @Override
  public void refuse(Request request, int status) {
    request.respond(new Response(status, "text/plain", List.of(), LARGE.substring(0, 9)));
  }

  private final class Call extends Stream {
    private boolean ended;

    Call() {
      unended++;
    }

    @Override
    protected void begin(int status, Http2Headers headers) {}

    @Override
    protected void add(ByteBuf chunk) {
      if (ended) {
        throw new AssertionError("a body went on after its end");
      }
    }

    @Override
    protected void end() {
      unended--;
      ended = true;
    }

    @Override
    protected void broke(String why) {
      unended--;
    }
  }
}
