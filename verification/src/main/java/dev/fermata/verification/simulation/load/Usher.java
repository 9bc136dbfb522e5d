package dev.fermata.verification.simulation.load;

import com.google.protobuf.ByteString;
import dev.fermata.core.port.CallTransport;
import dev.fermata.core.tuple.Limits;
import dev.fermata.verification.history.Json;
import dev.fermata.verification.simulation.world.TicketWatch;
import java.util.ArrayList;

/** The service that parties tell which seats they have reserved. */
record Usher(TicketWatch watch) {
  CallTransport.Result serve(CallTransport.Post post) {
    var boast = Json.parse(post.body().toStringUtf8());
    var seats = new ArrayList<ByteString>();
    boast.path("seats").forEach(seat -> seats.add(ByteString.copyFromUtf8(seat.toString())));
    watch.told(post.workflow(), Limits.channel("seats", boast.path("hall").asText()), seats);
    return new CallTransport.Responded(200, ByteString.copyFromUtf8("{}"));
  }
}
