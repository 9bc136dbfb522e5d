package dev.fermata.core.home.tables;

import com.google.protobuf.ByteString;

/**
 * One page of a call table, as a repeated field of the message that stores it.
 *
 * @param areClosed whether no command can change any of its calls, once their workflow has ended
 */
public record EncodedPage(ByteString bytes, boolean areClosed) {}
