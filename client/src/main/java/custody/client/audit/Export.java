package custody.client.audit;

import custody.lineage.Confirmation;
import custody.lineage.ExportWriter;
import java.io.IOException;
import java.io.Writer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A lineage, with the sink's evidence for it.
 *
 * @param standbyNotes the notes that named the standbys which took the job over
 * @param whyUnconfirmed empty if it has a confirmation
 */
public record Export(
    Lineage lineage,
    List<String> standbyNotes,
    @Nullable Confirmation confirmation,
    String whyUnconfirmed) {

  /** Writes it in the form that {@code ExportVerifier} checks. The lineage must be verified. */
  public void writeTo(Writer out) throws IOException {
    ExportWriter.write(lineage.verifiedHead(), lineage.records(), standbyNotes, confirmation, out);
  }
}
