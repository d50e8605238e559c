package custody.lineage;

import custody.api.Certificate;
import custody.api.CustodyRecord;
import custody.api.Federation;
import custody.lineage.ExportLine.BySink;
import custody.lineage.ExportLine.Entry;
import custody.lineage.ExportLine.Header;
import custody.lineage.ExportLine.RosterNote;
import custody.lineage.ExportLine.Standbys;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks an export offline, trusting only the federation file. */
public final class ExportVerifier {
  private final Federation federation;
  private final Rosters trusted;
  private final Consumer<Chain> verified;
  private @Nullable Section section;

  /** The lineage being read, and its checkpoints by text and roster version: few, as a rule. */
  private record Section(
      Header header,
      List<Roster> rosters,
      List<StandbyNote> standbyNotes,
      List<Confirmation> confirmations,
      Map<Map.Entry<String, Long>, Signed> checked,
      Chain chain) {}

  private record Signed(Roster roster, Certificate certificate) {}

  private ExportVerifier(Federation federation, Consumer<Chain> verified) {
    this.federation = federation;
    this.trusted = new Rosters(federation);
    this.verified = verified;
  }

  /**
   * Passes on each lineage in the export once all of it is verified.
   *
   * @throws LineageException at the first fault, naming the line, the job and the record
   */
  public static void verify(InputStream export, Federation federation, Consumer<Chain> verified)
      throws IOException {
    var verifier = new ExportVerifier(federation, verified);
    var lines = new BoundedLines(export);
    try {
      for (String line = lines.next(); line != null; line = lines.next()) {
        if (!line.isBlank()) {
          verifier.accept(ExportLine.parse(line));
        }
      }
      verifier.finish(verifier.current());
    } catch (LineageException e) {
      throw new LineageException(
          "line " + lines.number() + verifier.place() + ": " + e.getMessage(), e);
    }
  }

  private void accept(ExportLine line) {
    switch (line) {
      case Header header -> {
        if (section != null) {
          finish(section);
        }
        section =
            new Section(
                header,
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new HashMap<>(),
                new Chain(header.job()));
      }
      case RosterNote(String note) -> current().rosters().add(trusted.open(note));
      case Standbys(String note) -> heading().standbyNotes().add(trusted.openStandbyNote(note));
      case BySink(Confirmation confirmation) -> heading().confirmations().add(confirmation);
      case Entry entry -> append(current(), entry);
    }
  }

  private void append(Section section, Entry entry) {
    HashedRecord record = certified(entry, section);
    long headPosition = section.header().headPosition();
    if (section.chain().records().size() == record.record().getPosition()) {
      if (record.record().getPosition() > headPosition) {
        throw new LineageException(
            "it lies beyond the sink's head, which is record " + headPosition);
      }
      if (record.record().getPosition() == headPosition
          && !record.hash().equals(section.header().headHash())) {
        throw new LineageException("fork: it is not the record that the sink has as its head");
      }
    }
    if (!section.confirmations().isEmpty()) {
      requireStandbyNote(record.record(), section.standbyNotes());
    }
    boolean confirmed = false;
    if (record.hash().equals(section.header().headHash())) {
      for (Confirmation confirmation : section.confirmations()) {
        confirmed |= confirmation.confirms(record, federation);
      }
    }
    section.chain().append(record);
    if (confirmed) {
      section.chain().markConfirmed();
    }
  }

  private static void requireStandbyNote(CustodyRecord record, List<StandbyNote> notes) {
    if (StandbyNote.isNeededBy(record) && notes.stream().noneMatch(it -> it.permits(record))) {
      throw new LineageException(
          "no standby note of %s names %s".formatted(record.getPeer(), record.getZone()));
    }
  }

  private HashedRecord certified(Entry entry, Section section) {
    Signed signed =
        section
            .checked()
            .computeIfAbsent(
                Map.entry(entry.checkpoint(), entry.rosterVersion()),
                _ -> check(entry, section.rosters()));
    Certificate certificate = signed.certificate();
    HashedRecord record = HashedRecord.parse(entry.bytes());
    Proofs.checkInclusion(
        record.hash(), entry.index(), certificate.getSize(), certificate.getRoot(), entry.proof());
    record.checkWrittenBy(certificate.getZone());
    String objection = trusted.objection(signed.roster(), certificate, record.record());
    if (objection != null && entry.isForgotten()) {
      objection = trusted.objectionBesidesRevocation(signed.roster(), record.record());
      section.chain().countUnderRevokedKeys();
    }
    if (objection != null) {
      throw new LineageException(objection);
    }
    return record;
  }

  private static Signed check(Entry entry, List<Roster> rosters) {
    SignedNote note = SignedNote.parse(entry.checkpoint());
    Checkpoint checkpoint = Checkpoint.parse(note.text());
    Roster roster = Rosters.find(rosters, checkpoint.zone(), entry.rosterVersion());
    Certificate certificate =
        Certificate.newBuilder()
            .setZone(checkpoint.zone())
            .setRosterVersion(entry.rosterVersion())
            .setSize(checkpoint.size())
            .setRoot(checkpoint.root())
            .addAllSignatures(note.signatures().stream().map(roster::cosignatureOf).toList())
            .build();
    roster.check(certificate);
    return new Signed(roster, certificate);
  }

  private void finish(Section ended) {
    long headPosition = ended.header().headPosition();
    if (ended.chain().records().size() <= headPosition) {
      throw new LineageException("it is missing: the sink's head is record " + headPosition);
    }
    if (ended.chain().recordsUnderRevokedKeys() > 0 && !ended.chain().isConfirmed()) {
      throw new LineageException(
          "only revoked keys certify one of its records, and no present replica of the sink confirms it; make a new export");
    }
    verified.accept(ended.chain());
  }

  private Section current() {
    if (section == null) {
      throw new LineageException(
          "an export starts with a header; make one with `custody lineage export`");
    }
    return section;
  }

  private Section heading() {
    if (!current().chain().records().isEmpty()) {
      throw new LineageException("standby notes and confirmations must come before the records");
    }
    return current();
  }

  /** The record that is due next, which is the one at fault. */
  private String place() {
    return section == null
        ? ""
        : ", job " + section.chain().job() + ", record " + section.chain().records().size();
  }
}
