package dev.fermata.core.home.state;

import com.google.protobuf.CodedOutputStream;
import dev.fermata.core.home.tables.EncodedPage;
import dev.fermata.core.port.Invariants;
import dev.fermata.core.schema.WorkflowRecord;
import java.io.IOException;

/** A workflow's record that is about to be stored: its calls, and all its other fields. */
record EncodedRecord(WorkflowRecord.Builder head, EncodedPage calls) {
  byte[] toByteArray() {
    var fields = head.build();
    var bytes = new byte[fields.getSerializedSize() + calls.bytes().size()];
    try {
      var out = CodedOutputStream.newInstance(bytes);
      fields.writeTo(out);
      out.writeRawBytes(calls.bytes());
    } catch (IOException e) {
      throw new Invariants.Broken("a record is larger than it says", e);
    }
    return bytes;
  }
}
