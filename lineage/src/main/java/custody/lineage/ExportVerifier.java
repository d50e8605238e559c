package custody.lineage;

import custody.api.Certificate;
import custody.api.Federation;
import custody.lineage.ExportLine.Entry;
import custody.lineage.ExportLine.Header;
import custody.lineage.ExportLine.RosterNote;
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
  private final Rosters trusted;
  private final Consumer<Chain> verified;
  private @Nullable Section section;

  /** The lineage being read, and its checkpoints by text and roster version: few, as a rule. */
  private record Section(
      Header header,
      List<Roster> rosters,
      Map<Map.Entry<String, Long>, Signed> checked,
      Chain chain) {}

  private record Signed(Roster roster, Certificate certificate) {}

  private ExportVerifier(Federation federation, Consumer<Chain> verified) {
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
        section = new Section(header, new ArrayList<>(), new HashMap<>(), new Chain(header.job()));
      }
      case RosterNote(String note) -> current().rosters().add(trusted.open(note));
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
    section.chain().append(record);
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
    verified.accept(ended.chain());
  }

  private Section current() {
    if (section == null) {
      throw new LineageException(
          "an export starts with a header; make one with `custody lineage export`");
    }
    return section;
  }

  /** The record that is due next, which is the one at fault. */
  private String place() {
    return section == null
        ? ""
        : ", job " + section.chain().job() + ", record " + section.chain().records().size();
  }
}
