"""Hosts with the kernel's own TCP, ARP and firewall, on one switch, in namespaces that nothing outlives.

    host0 10.0.0.1 [eth0]--[port0] switch [port1]--[eth0] 10.0.0.2 host1

`isolated` makes the namespaces. The switch has no other ports, so no packet leaves them, and since they have their own
process ids, a signal cannot leave them either.
"""

import ctypes
import functools
import json
import os
import pickle
import shutil
import signal
import socket
import subprocess
import sys
import traceback
import warnings
from collections.abc import Iterable

RENDEZVOUS_PORT = 7000
# The datagrams that carry 8 bytes of a collective.
STEP_DATAGRAM_BYTES = 116
STEP_DATAGRAMS = f"udp length {STEP_DATAGRAM_BYTES}"
TOOLS = ("ip", "tc", "ss", "nft", "mount", "unshare", "hostname")
NEW_MOUNTS, NEW_PIDS, NEW_NETWORK = 0x20000, 0x20000000, 0x40000000
SET_PARENT_DEATH_SIGNAL = 1
libc = ctypes.CDLL(None, use_errno=True)
os.environ["PATH"] += ":/usr/sbin:/sbin"


@functools.cache
def obstacle():
    """Why the rig cannot be built here, or None."""
    if os.geteuid():
        return "real kernel networks need root, to make network namespaces"
    if missing := [tool for tool in TOOLS if not shutil.which(tool)]:
        return f"real kernel networks need {', '.join(missing)}: run tests/install.sh"
    trial = "ip link add name switch type bridge && ip link add name port type veth && nft add table bridge rig"
    result = subprocess.run(["unshare", "--net", "--pid", "--fork", "--mount-proc", "sh", "-c", trial], capture_output=True)
    return f"this kernel or container cannot make a private network: {result.stderr.decode()}" if result.returncode else None


def run(*command, text=None):
    result = subprocess.run([str(word) for word in command], input=text, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{command} {text or ''}: {result.stderr}")
    return result.stdout


def isolated(function, *arguments):
    """Calls the function as process 1 of new namespaces, and returns its result. Its return ends all that it started."""
    reader, writer = os.pipe()
    sys.stdout.flush()
    if child := os.fork():
        os.close(writer)
        with open(reader, "rb") as pipe:
            answer = pipe.read()
        os.waitpid(child, 0)
        if not answer:
            raise RuntimeError("the rig failed")
        return pickle.loads(answer)
    try:
        libc.prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
        if libc.unshare(NEW_MOUNTS | NEW_PIDS | NEW_NETWORK):
            raise OSError(ctypes.get_errno(), "unshare")
        if os.fork():
            os.wait()
        else:
            libc.prctl(SET_PARENT_DEATH_SIGNAL, signal.SIGKILL)
            warnings.simplefilter("ignore", ResourceWarning)  # Processes that still run end with this one.
            run("sh", "-ec", "mount --make-rprivate /; mount -t proc proc /proc; mount -t tmpfs tmpfs /run")
            with open(writer, "wb") as pipe:
                pickle.dump(function(*arguments), pipe)
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(0)


def address(host):
    return f"10.0.{(host + 1) // 256}.{(host + 1) % 256}"


def hardware_address(host, rail=0):
    return f"02:00:00:{rail:02x}:{host // 256:02x}:{host % 256:02x}"


def port(host, rail=0):
    """The switch's end of the host's cable."""
    return f"rail{rail}port{host}" if rail else f"port{host}"


def addresses(hosts):
    return "{" + ", ".join(map(address, hosts)) + "}"


class Network:
    """A match is an expression of nftables, such as "ip protocol tcp" or "meta length gt 1400"."""

    def __init__(self, count):
        assert os.getpid() == 1, "a network may be built only inside isolated()"
        self.hosts, self.unplugged, self.throttled = range(count), set(), set()
        self.secret, self.job_name = "/run/secret", os.urandom(8).hex()
        with open(os.open(self.secret, os.O_WRONLY | os.O_CREAT, 0o600), "wb") as secret:
            secret.write(os.urandom(32))
        lines = ["link add name switch type bridge", "link set switch up"]
        for host in self.hosts:
            # Without segmentation offload a packet on the switch is one on a wire, so sizes and shares of loss are true.
            peer = f"name eth0 address {hardware_address(host)} gso_max_segs 1 netns host{host}"
            lines += [f"netns add host{host}", f"link add name port{host} type veth peer {peer}"]
            lines += [f"link set port{host} master switch up"]
        run("ip", "-batch", "-", text="\n".join(lines))
        for host in self.hosts:
            lines = [f"address add {address(host)}/16 dev eth0", "link set eth0 addrgenmode none"]
            self.ip(host, *lines, "link set eth0 up", "link set lo up")
        chains = "".join(
            f"chain {name} {{ type filter hook {hook} priority 0; }}\n"
            for name, hook in [("faults", "forward"), ("counts", "prerouting")]
        )
        self.nft(f"table bridge rig {{\n{chains}}}")
        self.walled = set()
        # For each rail, the address of each host.
        self.rails = [[address(host) for host in self.hosts]]

    def add_rail(self, shares_subnet):
        """Gives each host one more interface: on the same switch and subnet, or else on new ones that reach no other."""
        rail = len(self.rails)
        switch, subnet = ("switch", f"10.0.{100 + rail}") if shares_subnet else (f"switch{rail}", f"10.{rail}.0")
        self.rails.append([f"{subnet}.{host + 1}" for host in self.hosts])
        lines = [] if shares_subnet else [f"link add name {switch} up type bridge"]
        for host in self.hosts:
            peer = f"name eth{rail} address {hardware_address(host, rail)} gso_max_segs 1 netns host{host}"
            lines += [f"link add name {port(host, rail)} master {switch} up type veth peer {peer}"]
        run("ip", "-batch", "-", text="\n".join(lines))
        for host, ip in enumerate(self.rails[rail]):
            lines = [f"address add {ip}/16 dev eth{rail}", f"link set eth{rail} addrgenmode none"]
            self.ip(host, *lines, f"link set eth{rail} up")
        # A new namespace takes these from the machine. The first are what docs/machines.md asks for.
        self.configure(arp_ignore=int(shares_subnet), arp_announce=2 * shares_subnet, arp_filter=0, rp_filter=0)

    def set_mtu(self, size):
        run("ip", "-batch", "-", text="\n".join(f"link set {port(host)} mtu {size}" for host in self.hosts))
        for host in self.hosts:
            self.ip(host, f"link set eth0 mtu {size}")

    def configure(self, **values):
        """Sets these of net.ipv4.conf on all hosts' interfaces."""
        script = "; ".join(f"echo {value} | tee /proc/sys/net/ipv4/conf/*/{name}" for name, value in values.items())
        for host in self.hosts:
            run(*self.on(host, "sh", "-ec", script))

    def cut_interface(self, host, rail, ways="both"):
        """It loses all but ARP that goes "in", "out" or "both" ways, and its host is not told."""
        sides = {"in": ["oifname"], "out": ["iifname"], "both": ["oifname", "iifname"]}[ways]
        self.drop(*(f"{side} {port(host, rail)} ether type != arp" for side in sides))

    def on(self, host, *command):
        return ["ip", "netns", "exec", f"host{host}", *map(str, command)]

    def ip(self, host, *lines):
        run("ip", "-netns", f"host{host}", "-batch", "-", text="\n".join(lines))

    def nft(self, *lines):
        run("nft", "--file", "-", text="\n".join(lines) + "\n")

    def others(self, hosts):
        return [host for host in self.hosts if host not in hosts]

    def named(self, host, *command):
        """The command, to be run on this host and under its name."""
        return self.on(host, "unshare", "--uts", "sh", "-c", f'hostname host{host} && exec "$@"', "-", *command)

    def machine_options(self, host):
        """Those of `shoal run` for one machine of a job on all the hosts."""
        options = ["--machines", len(self.hosts), "--machine", host, "--job", self.job_name, "--secret-file", self.secret]
        if len(self.rails) > 1:
            options += ["--address", ",".join(f"eth{rail}" for rail in range(len(self.rails)))]
        return [*map(str, options), "--rendezvous", f"{address(0)}:{RENDEZVOUS_PORT}", "--rendezvous-deadline", "60s"]

    def drop(self, *matches):
        self.nft(*(f"add rule bridge rig faults {match} drop" for match in matches))

    def black_hole(self, senders, receivers, match="", both_ways=True):
        ways = [(senders, receivers), (receivers, senders)][: 1 + both_ways]
        self.drop(*(f"ip saddr {addresses(a)} ip daddr {addresses(b)} {match}" for a, b in ways))

    def lose(self, percent):
        self.drop(f"numgen random mod 100 < {percent}")

    def limit_packets(self, each_second):
        self.drop(*(f"oifname port{host} limit rate over {each_second}/second burst 100 packets" for host in self.hosts))

    def throttle(self, host, rate, queue="50ms"):
        """One queue each way, which data and control traffic share, and which drops what does not fit."""
        shape = ["root", "tbf", "rate", rate, "burst", "8kb", "latency", queue]
        run("tc", "qdisc", "replace", "dev", f"port{host}", *shape)
        run(*self.on(host, "tc", "qdisc", "replace", "dev", "eth0", *shape))
        self.throttled.add(host)

    def throttle_port(self, host, rate, queue_bytes):
        """Only the switch's queue towards the host, so that senders feel nothing but the loss."""
        run("tc", "qdisc", "replace", "dev", f"port{host}", "root", "tbf", "rate", rate, "burst", 100000, "limit", queue_bytes)

    def damage(self, host):
        """Changes two bytes in one of its TCP segments. A veth trusts the checksum, so the receiver's TCP misses it."""
        match = f"ip saddr {address(host)} ip protocol tcp meta length gt 600 limit rate 1/day burst 1 packets"
        self.nft(f"add rule bridge rig faults {match} @th,1600,16 set 0x5aa5")

    def shuffle(self, protocols, longest_ms, copies, passes_originals):
        """From now on so many copies of each packet arrive, each after a delay of its own."""
        numbers = [len(self.hosts), longest_ms, copies, *(int(getattr(socket, f"IPPROTO_{name.upper()}")) for name in protocols)]
        command = [sys.executable, os.path.join(os.path.dirname(__file__), "shuffler.py"), *map(str, numbers)]
        output = subprocess.Popen(command, stdout=subprocess.PIPE).stdout
        if not (output and output.readline()):
            raise RuntimeError("the shuffler did not start")
        if not passes_originals:
            self.drop(*(f"ip protocol {protocol}" for protocol in protocols))

    def flows(self, host, protocol="tcp"):
        """(address, port, peer's address, peer's port) of the host's connections to other hosts."""
        rows = run(*self.on(host, "ss", "--no-header", "--numeric", f"--{protocol}", "state", "established"))
        flows = [(*row.split()[-2].rsplit(":", 1), *row.split()[-1].rsplit(":", 1)) for row in rows.splitlines()]
        return [flow for flow in flows if flow[0] != flow[2] and str(RENDEZVOUS_PORT) not in flow]

    def stick_flows(self, host, ways="both"):
        """Its present connections lose all that goes "in", "out" or "both" ways. New ones pass. Returns how many."""
        flows = self.flows(host)
        stuck = [flow for flow in flows if ways != "in"] + [flow[2:] + flow[:2] for flow in flows if ways != "out"]
        self.drop(*(f"ip saddr {a} tcp sport {p} ip daddr {b} tcp dport {q}" for a, p, b, q in stuck))
        return len(flows)

    def lose_path(self, paths):
        """One of so many equal paths is dead: it loses the connections, old or new, whose ports hash to it."""
        self.drop(f"ip protocol tcp symhash mod {paths} == 0")

    def reset(self, host):
        """Aborts the host's connections to other hosts, which sends each peer a reset."""
        run(*self.on(host, "ss", "--kill", "--tcp", "state", "established", "not", "dst", address(host)))

    def reject(self, side, icmp="port-unreachable"):
        """Firewalls on the hosts part this side from the rest, and answer as if nobody listened on any port."""
        for host in self.hosts:
            far = f"ip saddr {addresses(self.others(side) if host in side else side)}"
            rules = f"{far} tcp flags & rst == 0 reject with tcp reset; {far} ip protocol udp reject with icmp type {icmp}"
            table = f"table ip wall {{ chain wall {{ type filter hook input priority 0; {rules}; }}; }}\n"
            run(*self.on(host, "nft", "--file", "-"), text=table)
            self.walled.add(host)

    def flush_arp(self):
        for host in self.hosts:
            # It reports a failure if traffic refills the table as fast as it is emptied.
            subprocess.run(["ip", "-netns", f"host{host}", "neighbour", "flush", "dev", "eth0"], capture_output=True)

    def poison_arp(self, victim):
        """The others hold a stale address for it, until their kernels doubt it: about 8 s."""
        for host in self.others([victim]):
            self.ip(host, f"neighbour replace {address(victim)} lladdr 02:00:00:ff:ff:ff dev eth0 nud stale")

    def silence_arp(self, victim):
        """Nobody can find its address any more, so what is sent to it waits in the senders' sockets."""
        self.drop(f"iifname port{victim} ether type arp")
        self.flush_arp()

    def fix_arp(self):
        """Packets for a host that is gone then still reach the switch, where they can be counted."""
        for host in self.hosts:
            entries = (f"{address(peer)} lladdr {hardware_address(peer)}" for peer in self.others([host]))
            self.ip(host, *(f"neighbour replace {entry} dev eth0 nud permanent" for entry in entries))

    def signal(self, hosts: Iterable[int], number: int, program: str = "") -> None:
        """To every process there, the launcher included, or only to those of one program."""
        for pid in [int(pid) for host in hosts for pid in run("ip", "netns", "pids", f"host{host}").split()]:
            try:
                if not program or os.readlink(f"/proc/{pid}/exe").endswith(program):
                    os.kill(pid, number)
            except (ProcessLookupError, FileNotFoundError):
                pass

    def freeze(self, hosts):
        self.signal(hosts, signal.SIGSTOP)

    def thaw(self, hosts):
        self.signal(hosts, signal.SIGCONT)

    def power_off(self, hosts):
        """Unplugged and frozen first, so that no last word and no reset gets out."""
        run("ip", "-batch", "-", text="\n".join(f"link set port{host} nomaster" for host in hosts))
        self.unplugged.update(hosts)
        self.freeze(hosts)
        self.signal(hosts, signal.SIGKILL)

    def power_on(self, hosts):
        """With nothing running and no memory of its connections, so each is refused."""
        for host in hosts:
            run(*self.on(host, "ss", "--kill", "--tcp", "state", "connected"))
        run("ip", "-batch", "-", text="\n".join(f"link set port{host} master switch" for host in hosts))

    def heal(self):
        """Undoes all but a freeze and a loss of power."""
        self.nft("flush chain bridge rig faults")
        while self.walled:
            run(*self.on(self.walled.pop(), "nft", "delete", "table", "ip", "wall"))
        while self.throttled:
            host = self.throttled.pop()
            run("tc", "qdisc", "delete", "dev", f"port{host}", "root")
            run(*self.on(host, "tc", "qdisc", "delete", "dev", "eth0", "root"))
        self.flush_arp()

    def count(self, matches):
        """Starts to count the packets that enter the switch, for each name and its match."""
        self.nft(*(f"add counter bridge rig {name}" for name in matches))
        self.nft(*(f"add rule bridge rig counts {match} counter name {name}" for name, match in matches.items()))

    def counts(self):
        objects = json.loads(run("nft", "--json", "list", "counters"))["nftables"]
        return {each["counter"]["name"]: each["counter"]["packets"] for each in objects if "counter" in each}
