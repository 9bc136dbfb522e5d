package dev.fermata.node.calls;

import java.io.EOFException;
import java.io.IOException;
import java.net.Socket;

/** For services that are bare sockets. */
final class Requests {
  private Requests() {}

  /** Reads up to the end of a request's headers. */
  static void readHead(Socket socket) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        throw new EOFException(head.toString());
      }
      head.append((char) next);
    }
  }
}
