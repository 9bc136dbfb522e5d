package dev.fermata.http;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * One request and its response in a {@link ClientSession}. A subclass hears the other end's half.
 */
public abstract class Stream {
  int id;

  /** What the other end has granted less what was sent, on top of its initial window. */
  long credit;

  ByteString unsent = ByteString.EMPTY;
  boolean saidAll;

  /** How much of the declared length is still to come; negative if none was declared. */
  long owedBytes = -1;

  boolean begun;
  boolean heardAll;

  /** The message begins. False if it is malformed, which breaks the stream. */
  protected abstract boolean begin(Http2Headers headers);

  /** For a response whose declared length is that of a body which is not sent, as after a HEAD. */
  protected final void expectNoBody() {
    owedBytes = 0;
  }

  /** More of its body, which is good only during this call. */
  protected abstract void add(ByteBuf chunk);

  /** It has arrived whole. */
  protected abstract void end();

  /** Nothing more will be heard or sent, before or after {@link #end}. */
  protected abstract void broke(String why);

  /** It broke, and the server gives its word that it has not acted on the request. */
  protected void declined(String why) {
    broke(why);
  }
}
