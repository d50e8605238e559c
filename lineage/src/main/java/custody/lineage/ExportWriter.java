package custody.lineage;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import custody.api.Certificate;
import custody.api.Head;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes lineages in the export format of docs/formats.md. Exports may be concatenated. */
public final class ExportWriter {
  static final String FORMAT = "custody-lineage/v1";

  private ExportWriter() {}

  /** Writes one job's records, in order, under the head that the sink gave for it. */
  public static void write(Head sinkHead, List<CertifiedRecord> records, Writer out)
      throws IOException {
    write(sinkHead, records, List.of(), null, out);
  }

  /** The same, with the notes that its Takeovers need, and the sink's confirmation of the head. */
  public static void write(
      Head sinkHead,
      List<CertifiedRecord> records,
      List<String> standbyNotes,
      @Nullable Confirmation confirmation,
      Writer out)
      throws IOException {
    var header = new JsonObject();
    header.addProperty("format", FORMAT);
    header.addProperty("job", sinkHead.getJob());
    header.addProperty("head_position", sinkHead.getPosition());
    header.addProperty("head_hash", Base64Text.encode(sinkHead.getHash()));
    out.write(header + "\n");
    for (String note : records.stream().map(record -> record.roster().note()).distinct().toList()) {
      out.write(lineOf("roster", note) + "\n");
    }
    for (String note : standbyNotes) {
      out.write(lineOf("standby_note", note) + "\n");
    }
    if (confirmation != null) {
      out.write(lineOf(confirmation) + "\n");
    }
    for (CertifiedRecord record : records) {
      out.write(lineOf(record) + "\n");
    }
  }

  private static JsonObject lineOf(String field, String note) {
    var line = new JsonObject();
    line.addProperty(field, note);
    return line;
  }

  private static JsonObject lineOf(Confirmation confirmation) {
    var line = new JsonObject();
    line.addProperty("sink_signature", Base64Text.encode(confirmation.signature()));
    line.addProperty("certificate", Base64Text.encode(confirmation.certificate()));
    line.addProperty("size", confirmation.size());
    line.addProperty("root", Base64Text.encode(confirmation.root()));
    line.addProperty("index", confirmation.index());
    line.add("proof", listOf(confirmation.proof()));
    return line;
  }

  private static JsonArray listOf(List<ByteString> hashes) {
    var list = new JsonArray();
    hashes.forEach(hash -> list.add(Base64Text.encode(hash)));
    return list;
  }

  private static JsonObject lineOf(CertifiedRecord record) {
    var line = new JsonObject();
    line.addProperty("record", Base64Text.encode(record.hashed().bytes()));
    line.addProperty("index", record.index());
    line.add("proof", listOf(record.inclusionProof()));
    line.addProperty("checkpoint", noteOf(record.certificate(), record.roster()).toString());
    line.addProperty("roster_version", record.roster().version());
    if (record.isUnderRevokedKeys()) {
      line.addProperty("forgotten", true);
    }
    return line;
  }

  private static SignedNote noteOf(Certificate certificate, Roster roster) {
    return new SignedNote(
        Checkpoint.of(certificate).text(),
        certificate.getSignaturesList().stream()
            .map(cosignature -> roster.signerOf(cosignature).line(cosignature.getSignature()))
            .toList());
  }
}
