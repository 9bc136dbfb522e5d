package dev.fermata.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;

/** One request and its response in a {@link ClientSession}. A subclass receives the response. */
public abstract class Stream {
  int id;

  /** The window updates received less the bytes sent. The initial window comes on top of this. */
  long credit;

  ByteString unsent = ByteString.EMPTY;
  boolean sentAll;

  /** How much of the declared length is still to come; negative if none was declared. */
  long owedBytes = -1;

  boolean begun;
  boolean receivedAll;

  /**
   * Receives the response's headers. Returns false if they are malformed, which fails the stream.
   */
  protected abstract boolean begin(Http2Headers headers);

  /** For a response whose declared length is that of a body which is not sent, as after a HEAD. */
  protected final void expectNoBody() {
    owedBytes = 0;
  }

  /** Receives a chunk of the body, which is valid only during this call. */
  protected abstract void add(ByteBuf chunk);

  /** Called when the whole response has arrived. */
  protected abstract void end();

  /** Called when the stream fails, which can happen before or after {@link #end}. */
  protected abstract void broke(String why);

  /**
   * Called when the server refuses the stream, which means that it has not processed the request.
   */
  protected void declined(String why) {
    broke(why);
  }
}
