package dev.fermata.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;

/**
 * One request and its response in a {@link ClientSession}. A subclass receives the response. Unless
 * it is reset or abandoned, it gets exactly one of {@link #end}, {@link #broke} and {@link
 * #declined}.
 */
public abstract class Stream {
  int id;
  boolean isHead;
  boolean begun;

  /** Whether the headers have declared a body of which nothing has come. */
  boolean owesBody;

  /** Receives the response's status and headers. */
  protected abstract void begin(int status, Http2Headers headers);

  /** Receives a chunk of the body, which is valid only during this call. */
  protected abstract void add(ByteBuf chunk);

  /** Called when the whole response has arrived. */
  protected abstract void end();

  protected abstract void broke(String why);

  /** Called when the server refuses the stream, and so says that it has not processed it. */
  protected void declined(String why) {
    broke(why);
  }
}
