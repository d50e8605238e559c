package custody.lineage;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import custody.api.Certificate;
import custody.api.Head;
import java.io.IOException;
import java.io.Writer;
import java.util.List;

/** Writes lineages in the export format of docs/formats.md. Exports may be concatenated. */
public final class ExportWriter {
  static final String FORMAT = "custody-lineage/v1";

  private ExportWriter() {}

  /** Writes one job's records, in order, under the head that the sink gave for it. */
  public static void write(Head sinkHead, List<CertifiedRecord> records, Writer out)
      throws IOException {
    var header = new JsonObject();
    header.addProperty("format", FORMAT);
    header.addProperty("job", sinkHead.getJob());
    header.addProperty("head_position", sinkHead.getPosition());
    header.addProperty("head_hash", Base64Text.encode(sinkHead.getHash()));
    out.write(header + "\n");
    for (String note : records.stream().map(record -> record.roster().note()).distinct().toList()) {
      var line = new JsonObject();
      line.addProperty("roster", note);
      out.write(line + "\n");
    }
    for (CertifiedRecord record : records) {
      out.write(lineOf(record) + "\n");
    }
  }

  private static JsonObject lineOf(CertifiedRecord record) {
    var proof = new JsonArray();
    record.inclusionProof().forEach(hash -> proof.add(Base64Text.encode(hash)));
    var line = new JsonObject();
    line.addProperty("record", Base64Text.encode(record.hashed().bytes()));
    line.addProperty("index", record.index());
    line.add("proof", proof);
    line.addProperty("checkpoint", noteOf(record.certificate(), record.roster()).toString());
    line.addProperty("roster_version", record.roster().version());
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
