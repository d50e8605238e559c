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

  /**
   * Writes it in the form that {@code ExportVerifier} checks. The lineage must be verified.
   *
   * @throws IncompleteException if it would verify only with a confirmation, and has none
   */
  public void writeTo(Writer out) throws IOException {
    if (confirmation == null && lineage.countUnderRevokedKeys() > 0) {
      throw new IncompleteException(
          "only revoked keys certify a record of %s, so the sink must confirm its export, but %s"
              .formatted(lineage.job(), whyUnconfirmed));
    }
    ExportWriter.write(lineage.verifiedHead(), lineage.records(), standbyNotes, confirmation, out);
  }
}
