package custody.client.audit;

import custody.lineage.CertifiedRecord;
import java.util.List;

/**
 * What follows the sink's head. Zones move a job among themselves before the sink hears of it, so
 * the head alone never shows that a job has not been somewhere.
 *
 * @param records the certified records that extend the head, in order. The sink may yet take others
 * @param doubt why there may be more of them, or "" if the chain is known to have ended there
 */
public record Sequel(List<CertifiedRecord> records, String doubt) {
  static final Sequel NONE = new Sequel(List.of(), "");
}
