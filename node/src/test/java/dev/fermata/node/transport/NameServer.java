package dev.fermata.node.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.StringJoiner;

/** A DNS server with a few IPv4 records. It never answers for a name that begins with "silent". */
final class NameServer implements AutoCloseable {
  static final String ADDRESS = "127.0.0.53";

  private static final int HEADER_BYTES = 12;
  private static final short TYPE_A = 1;
  private static final short FOUND = (short) 0x8180;
  private static final short NO_SUCH_NAME = (short) 0x8183;
  private static final short THE_ASKED_NAME = (short) 0xc00c;

  private final Map<String, String> records;
  private final DatagramSocket socket = new DatagramSocket(53, InetAddress.ofLiteral(ADDRESS));

  NameServer(Map<String, String> records) throws IOException {
    this.records = records;
    Thread.ofPlatform().daemon().start(this::serve);
  }

  private void serve() {
    try {
      while (true) {
        var packet = new DatagramPacket(new byte[512], 512);
        socket.receive(packet);
        answer(packet);
      }
    } catch (IOException _) {
      // It has been closed.
    }
  }

  /** Turns the query into its answer, in place. */
  private void answer(DatagramPacket packet) throws IOException {
    var message = ByteBuffer.wrap(packet.getData()).position(HEADER_BYTES);
    var name = new StringJoiner(".");
    for (int length = message.get(); length > 0; length = message.get()) {
      var label = new byte[length];
      message.get(label);
      name.add(new String(label, US_ASCII));
    }
    short type = message.getShort();
    short family = message.getShort();
    var address = records.get(name.toString());
    boolean hasRecord = address != null && type == TYPE_A;
    message.putShort(2, address == null ? NO_SUCH_NAME : FOUND);
    message.putShort(6, (short) (hasRecord ? 1 : 0)).putInt(8, 0);
    if (hasRecord) {
      message.putShort(THE_ASKED_NAME).putShort(type).putShort(family).putInt(600);
      message.putShort((short) 4).put(InetAddress.ofLiteral(address).getAddress());
    }
    packet.setLength(message.position());
    if (!name.toString().startsWith("silent")) {
      socket.send(packet);
    }
  }

  @Override
  public void close() {
    socket.close();
  }
}
