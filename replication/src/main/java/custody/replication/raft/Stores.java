package custody.replication.raft;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.google.protobuf.UnsafeByteOperations;
import custody.replication.Threads;
import custody.replication.disk.Disk;
import custody.replication.disk.Log;
import custody.replication.proto.LogRecord;
import custody.replication.proto.Membership;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives JRaft this module's log and hard state. */
final class Stores extends DefaultJRaftServiceFactory {
  private interface Write {
    void run() throws IOException;
  }

  private final Disk disk;
  private final Log log;
  private final Threads threads;

  Stores(Disk disk, Threads threads) {
    this.disk = disk;
    this.threads = threads;
    log = disk.log();
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return new Entries();
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return new Ballot();
  }

  private boolean attempt(Write write) {
    try {
      write.run();
      return true;
    } catch (IOException | RuntimeException e) {
      threads.fail(e);
      return false;
    }
  }

  private final class Entries implements LogStorage {
    @Override
    public boolean init(LogStorageOptions options) {
      for (Membership m : log.membershipsAfter(0)) {
        var id = new LogId(m.getIndex(), log.termAt(m.getIndex()));
        var voters = new Configuration(Peers.ids(m.getVotersList()));
        var old = new Configuration(Peers.ids(m.getOthersList()));
        options.getConfigurationManager().add(new ConfigurationEntry(id, voters, old));
      }
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getFirstLogIndex() {
      return log.first();
    }

    @Override
    public long getLastLogIndex() {
      return log.last();
    }

    @Override
    public @Nullable LogEntry getEntry(long index) {
      LogRecord record;
      try {
        synchronized (log) {
          if (log.termAt(index) == 0) {
            return null;
          }
          record = log.read(index);
        }
      } catch (IOException | RuntimeException e) {
        threads.fail(e);
        return null;
      }
      var entry = new LogEntry(EntryType.ENTRY_TYPE_NO_OP);
      entry.setId(new LogId(index, record.getTerm()));
      if (record.hasCommand()) {
        entry.setType(EntryType.ENTRY_TYPE_DATA);
        entry.setData(java.nio.ByteBuffer.wrap(record.getCommand().toByteArray()));
      } else if (record.hasMembership()) {
        entry.setType(EntryType.ENTRY_TYPE_CONFIGURATION);
        entry.setPeers(Peers.ids(record.getMembership().getVotersList()));
        if (record.getMembership().getOthersCount() > 0) {
          entry.setOldPeers(Peers.ids(record.getMembership().getOthersList()));
        }
      }
      return entry;
    }

    @Override
    @SuppressWarnings("deprecation")
    public long getTerm(long index) {
      return log.termAt(index);
    }

    @Override
    public boolean appendEntry(LogEntry entry) {
      return appendEntries(List.of(entry)) == 1;
    }

    @Override
    public int appendEntries(List<LogEntry> entries) {
      boolean stored =
          attempt(() -> {
            for (LogEntry entry : entries) {
              log.append(toRecord(entry));
            }
            log.sync();
            if (entries.getFirst().getId().getIndex() == 1) {
              disk.endFounding();
            }
          });
      return stored ? entries.size() : 0;
    }

    @Override
    public boolean truncatePrefix(long firstKept) {
      return attempt(() -> {
        if (firstKept > log.last() + 1) {
          log.restartAt(firstKept);
        }
        log.discardThrough(firstKept - 1);
      });
    }

    @Override
    public boolean truncateSuffix(long lastKept) {
      return attempt(() -> log.truncateFrom(lastKept + 1));
    }

    @Override
    public boolean reset(long next) {
      return attempt(() -> log.restartAt(next));
    }

    private static LogRecord toRecord(LogEntry entry) {
      long index = entry.getId().getIndex();
      var record = LogRecord.newBuilder().setIndex(index).setTerm(entry.getId().getTerm());
      if (entry.getType() == EntryType.ENTRY_TYPE_DATA) {
        record.setCommand(UnsafeByteOperations.unsafeWrap(entry.sliceData()));
      } else if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        record
            .getMembershipBuilder()
            .setIndex(index)
            .addAllVoters(Peers.members(entry.getPeers()))
            .addAllOthers(Peers.members(entry.getOldPeers()));
      }
      return record.build();
    }
  }

  private final class Ballot implements RaftMetaStorage {
    @Override
    public boolean init(RaftMetaStorageOptions options) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public long getTerm() {
      return disk.state().getTerm();
    }

    @Override
    public PeerId getVotedFor() {
      return disk.state().hasVotedFor() ? Peers.id(disk.state().getVotedFor()) : new PeerId();
    }

    @Override
    public boolean setTerm(long term) {
      return setTermAndVotedFor(term, getVotedFor());
    }

    @Override
    public boolean setVotedFor(PeerId peer) {
      return setTermAndVotedFor(getTerm(), peer);
    }

    @Override
    public boolean setTermAndVotedFor(long term, PeerId peer) {
      return attempt(() ->
          disk.update(state -> {
            state.setTerm(term).clearVotedFor();
            if (!peer.isEmpty()) {
              state.setVotedFor(Peers.member(peer.getEndpoint()));
            }
          }));
    }
  }
}
