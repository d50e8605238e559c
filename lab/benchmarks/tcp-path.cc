// Measures the kernel's TCP over a path of real packets: one uplink with a queue, four routes with
// round trips of their own, and random loss both ways. It needs root, for two network namespaces
// and their TUN devices, and changes nothing outside them. journal/send-ahead.md has the results.
//
//   g++ -O2 -pthread -o tcp-path tcp-path.cc
//   ./tcp-path CONTROL CONNECTIONS_A_ROUTE UPLINK_MBIT LOSS_PERCENT OFFERED_PERCENT [SECONDS]
//
// The sender writes the offered share of the uplink, from one clock, to whichever connection has
// room. An offer of 0 has no clock, and with -1 the sender finds the rate by itself.
// ROUND_TRIPS_MS="340 340 340 340" in the environment changes the routes.
//
//   ./tcp-path between UPLINK_MBIT LOSS_PERCENT FAR_COMMAND NEAR_COMMAND
//
// This runs a command at each end of the path, until the near one ends, and says what the uplink
// met in each second. The far addresses are 10.0.0.1 to 10.0.0.4, and the near one is 10.0.0.100.
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <linux/tcp.h>
#include <poll.h>
#include <sched.h>
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstring>
#include <deque>
#include <mutex>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <utility>
#include <vector>

constexpr int ROUTES = 4;
constexpr double QUEUE_S = 0.1;
constexpr int WARM_UP_S = 6;
constexpr int WRITE_BYTES = 64 << 10;

double roundTripMs[ROUTES] = {20, 80, 160, 340};
std::atomic<bool> measuring, ended;
std::atomic<long> received[ROUTES];

double now() {
  using namespace std::chrono;
  return duration<double>(steady_clock::now().time_since_epoch()).count();
}

int must(int result, const char* what) {
  if (result < 0) {
    perror(what);
    _exit(1);
  }
  return result;
}

// Moves this thread to a new namespace, whose only way out is the device that it returns.
int enterNamespace(const std::string& addresses) {
  must(unshare(CLONE_NEWNET), "unshare");
  int tun = must(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "/dev/net/tun");
  ifreq device{};
  strcpy(device.ifr_name, "path");
  device.ifr_flags = IFF_TUN | IFF_NO_PI;
  must(ioctl(tun, TUNSETIFF, &device), "TUNSETIFF");
  std::string setUp = "set -e; for a in " + addresses + "; do ip addr add 10.0.0.$a/24 dev path; done;"
                      "ip link set path txqueuelen 20000 up";
  must(-abs(system(setUp.c_str())), "ip");
  return tun;
}

struct Direction {
  int from, to, routeAt;
  double bytesPerS, loss;
  std::vector<float> queuedMs;
  long overflowed = 0, carriedBytes = 0, tcpBytes = 0;
  std::mutex counts;

  struct Packet {
    double due;
    int size;
    char bytes[1500];
  };

  void carry() {
    std::deque<Packet> flying[ROUTES];
    std::mt19937_64 random(std::random_device{}());
    std::bernoulli_distribution isLost(loss);
    double freeAt = 0;
    while (!ended) {
      Packet packet;
      int taken = 0;
      for (; taken < 64 && (packet.size = read(from, packet.bytes, 1500)) > 0; taken++) {
        unsigned route = packet.bytes[routeAt] - 1;
        if (packet.bytes[0] >> 4 != 4 || route >= ROUTES) continue;
        double at = now(), wait = std::max(0.0, freeAt - at);
        std::lock_guard lock(counts);
        if (wait > QUEUE_S) {
          overflowed += measuring;
          continue;
        }
        if (measuring) queuedMs.push_back(wait * 1000);
        carriedBytes += packet.size;
        tcpBytes += packet.bytes[9] == IPPROTO_TCP ? packet.size : 0;
        freeAt = at + wait + packet.size / bytesPerS;
        packet.due = freeAt + roundTripMs[route] / 2000;
        if (!isLost(random)) flying[route].push_back(packet);
      }
      for (auto& line : flying) {
        for (double at = now(); !line.empty() && line.front().due <= at; line.pop_front()) {
          must(write(to, line.front().bytes, line.front().size), "write");
        }
      }
      if (taken < 64) usleep(100);
    }
  }
};

sockaddr_in addressOf(int route) {
  return {AF_INET, htons(7000), {htonl(0x0a000001 + route)}, {}};
}

void receive(std::vector<pollfd> sockets, int each) {
  static char buffer[1 << 20];
  while (!ended) {
    poll(sockets.data(), sockets.size(), 100);
    for (size_t i = 0; i < sockets.size(); i++) {
      if (sockets[i].revents) received[i / each] += std::max(0L, read(sockets[i].fd, buffer, sizeof buffer));
    }
    usleep(500);
  }
}

sockaddr_in probeAddress() {
  return addressOf(std::min_element(roundTripMs, roundTripMs + ROUTES) - roundTripMs);
}

void echo(int fd) {
  char bytes[64];
  sockaddr_in from;
  socklen_t size = sizeof from;
  for (pollfd waiting{fd, POLLIN, 0}; !ended;) {
    if (poll(&waiting, 1, 100) < 1) continue;
    sendto(fd, bytes, recvfrom(fd, bytes, sizeof bytes, 0, (sockaddr*)&from, &size), 0, (sockaddr*)&from, size);
  }
}

// Finds the uplink's rate, and has the kernel pace each connection at its share. Datagrams to the
// nearest peer measure the queue. While one stands, the uplink's rate is the bytes that were sent
// between two of them, over the time between their arrivals.
class Pacer {
  static constexpr double PROBE_S = 0.005, QUEUED_S = 0.003, SAMPLE_S = 0.04, USED = 0.975;

  struct Probe {
    double sentAt, bytes, queueS;
  };

  const std::vector<pollfd>& sockets;
  int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  std::deque<Probe> queued;
  Probe last{}, shared{};
  double leastS = 1, rate = 6e6, carried = 0, rise = 0.5, slack = 1, changedAt = now(), drainedAt = 0;

  double sentBytes() {
    double bytes = 0;
    for (pollfd socket : sockets) {
      tcp_info info{};
      socklen_t size = sizeof info;
      getsockopt(socket.fd, IPPROTO_TCP, TCP_INFO, &info, &size);
      bytes += info.tcpi_bytes_sent;
    }
    return bytes;
  }

  void onEcho(Probe probe) {
    leastS = std::min(leastS, now() - probe.sentAt);
    probe.queueS = now() - probe.sentAt - leastS;
    if (probe.queueS < QUEUED_S) return queued.clear();
    queued.push_back(probe);
    Probe first = queued.front();
    if (first.sentAt < drainedAt) return queued.pop_front();
    if (probe.sentAt - first.sentAt < SAMPLE_S) return;
    carried = (probe.bytes - first.bytes) / (probe.sentAt + probe.queueS - first.sentAt - first.queueS);
    // The queue has gone on growing since the probe met it.
    double queueS = probe.queueS + std::max(0.0, probe.queueS - first.queueS) / SAMPLE_S * leastS;
    rate = 0.7 * carried, rise = 0.001, queued.clear();
    changedAt = drainedAt = now() + std::min(queueS, 0.2) / 0.3;
    share();
  }

  // Some connections cannot use their shares, so the others get more.
  void share() {
    unsigned long each = rate * slack / sockets.size();
    for (pollfd socket : sockets) setsockopt(socket.fd, SOL_SOCKET, SO_MAX_PACING_RATE, &each, sizeof each);
  }

  void adjust() {
    if (now() >= drainedAt && rate < USED * carried) {
      rate = USED * carried, shared = last;
      share();
    }
    if (last.sentAt - shared.sentAt < 0.1 || now() < drainedAt) return;
    double sent = (last.bytes - shared.bytes) / (last.sentAt - shared.sentAt);
    if (carried > 0) slack = std::clamp(slack * (1 + (1 - sent / rate) / 4), 0.9, 2.0);
    if (queued.empty() && now() - changedAt > leastS + 2 * SAMPLE_S && sent > (carried > 0 ? 0.95 : 0.6) * rate) {
      rate *= 1 + rise, changedAt = now();
      rise = std::min(0.5, rise * 1.1);
    }
    shared = last;
    share();
  }

 public:
  explicit Pacer(const std::vector<pollfd>& sockets) : sockets(sockets) {
    sockaddr_in address = probeAddress();
    must(connect(fd, (sockaddr*)&address, sizeof address), "connect");
    share();
  }

  void turn() {
    for (Probe probe; read(fd, &probe, sizeof probe) > 0;) onEcho(probe);
    if (now() - last.sentAt < PROBE_S) return;
    last = {now(), sentBytes(), 0};
    must(write(fd, &last, sizeof last), "write");
    adjust();
  }
};

void offer(std::vector<pollfd> sockets, double toldBytesPerS) {
  static char buffer[WRITE_BYTES];
  std::optional<Pacer> pacer;
  if (toldBytesPerS < 0) pacer.emplace(sockets);
  double nextAt = now();
  for (size_t turn = 0; !ended; usleep(200)) {
    poll(sockets.data(), sockets.size(), 0);
    if (pacer) pacer->turn();
    nextAt = std::max(nextAt, now() - 0.005);
    for (size_t seen = 0; seen < sockets.size() && nextAt <= now(); seen++) {
      // Routes take turns, so that a burst is not all for one.
      size_t each = sockets.size() / ROUTES, i = turn % ROUTES * each + turn / ROUTES % each;
      turn++;
      long bytes = sockets[i].revents ? std::max(0L, write(sockets[i].fd, buffer, sizeof buffer)) : 0;
      if (toldBytesPerS > 0) nextAt += bytes / toldBytesPerS;
    }
  }
}

// In this thread's namespace, and in a process group of its own.
pid_t start(const char* command) {
  pid_t child = must(fork(), "fork");
  if (child == 0) {
    setpgid(0, 0);
    _exit(execl("/bin/sh", "sh", "-c", command, nullptr));
  }
  return child;
}

int runBetween(double uplink, double loss, const char* farCommand, const char* nearCommand) {
  int far = enterNamespace("1 2 3 4");
  pid_t farGroup = start(farCommand);
  int near = enterNamespace("100");
  pid_t nearChild = start(nearCommand);
  Direction out{near, far, 19, uplink, loss}, back{far, near, 15, uplink, loss};
  std::thread outward([&] { out.carry(); }), backward([&] { back.carry(); });
  measuring = true;
  int status;
  while (sleep(1), waitpid(nearChild, &status, WNOHANG) == 0) {
    std::unique_lock lock(out.counts);
    std::vector<float> queued = std::exchange(out.queuedMs, {});
    long all = std::exchange(out.carriedBytes, 0), tcp = std::exchange(out.tcpBytes, 0);
    long overflowed = std::exchange(out.overflowed, 0);
    lock.unlock();
    if (queued.empty()) continue;
    std::sort(queued.begin(), queued.end());
    printf("uplink: %.0f%% used, %.0f%% by TCP; queue p50 %.1f, p99 %.1f ms; %ld overflowed\n", 100 * all / uplink,
           100 * tcp / uplink, queued[queued.size() / 2], queued[queued.size() * 99 / 100], overflowed);
    fflush(stdout);
  }
  kill(-farGroup, SIGKILL);
  ended = true;
  outward.join();
  backward.join();
  return status != 0;
}

int main(int count, char** args) {
  if (count < 6) return fputs("See the head of tcp-path.cc.\n", stderr), 2;
  if (const char* given = getenv("ROUND_TRIPS_MS")) {
    sscanf(given, "%lf %lf %lf %lf", roundTripMs, roundTripMs + 1, roundTripMs + 2, roundTripMs + 3);
  }
  if (!strcmp(args[1], "between")) return runBetween(atof(args[2]) * 1e6 / 8, atof(args[3]) / 100, args[4], args[5]);
  int each = atoi(args[2]), seconds = count > 6 ? atoi(args[6]) : 8;
  double uplink = atof(args[3]) * 1e6 / 8, loss = atof(args[4]) / 100, offered = atof(args[5]) / 100;

  int far = enterNamespace("1 2 3 4"), listeners[ROUTES];
  for (int route = 0; route < ROUTES; route++) {
    sockaddr_in address = addressOf(route);
    listeners[route] = socket(AF_INET, SOCK_STREAM, 0);
    must(bind(listeners[route], (sockaddr*)&address, sizeof address), "bind");
    listen(listeners[route], 4096);
  }
  int echoes = socket(AF_INET, SOCK_DGRAM, 0);
  sockaddr_in probed = probeAddress();
  must(bind(echoes, (sockaddr*)&probed, sizeof probed), "bind");
  std::thread echoer(echo, echoes);
  int near = enterNamespace("100");
  Direction out{near, far, 19, uplink, loss}, back{far, near, 15, uplink, loss};
  std::thread outward([&] { out.carry(); }), backward([&] { back.carry(); });

  std::vector<pollfd> senders, receivers;
  for (int i = 0; i < ROUTES * each; i++) {
    int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), unsent = 2 * WRITE_BYTES;
    must(setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, args[1], strlen(args[1])), args[1]);
    setsockopt(fd, IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent, sizeof unsent);
    sockaddr_in address = addressOf(i / each);
    (void)!connect(fd, (sockaddr*)&address, sizeof address);
    senders.push_back({fd, POLLOUT, 0});
  }
  std::thread sender(offer, senders, offered * uplink);
  for (int i = 0; i < ROUTES * each; i++) {
    receivers.push_back({accept4(listeners[i / each], nullptr, nullptr, SOCK_NONBLOCK), POLLIN, 0});
  }
  std::thread receiver(receive, receivers, each);

  sleep(WARM_UP_S);
  for (auto& bytes : received) bytes = 0;
  measuring = true;
  sleep(seconds);
  double shares[ROUTES], total = 0;
  for (int route = 0; route < ROUTES; route++) total += shares[route] = 100.0 * received[route] / seconds / uplink;
  ended = true;
  for (auto* thread : {&outward, &backward, &sender, &receiver, &echoer}) thread->join();
  auto& waits = out.queuedMs;
  std::sort(waits.begin(), waits.end());
  printf("%s x%d, %s Mbit/s, loss %s%%, offered %s%%: share %.1f%% (%.1f %.1f %.1f %.1f), "
         "queue p50 %.1f p99 %.1f ms, overflowed %.2f%%\n",
         args[1], each, args[3], args[4], args[5], total, shares[0], shares[1], shares[2], shares[3],
         waits[waits.size() / 2], waits[waits.size() * 99 / 100], 100.0 * out.overflowed / waits.size());
}
