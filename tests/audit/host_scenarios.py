"""Families on the kernel's network in which a host's own settings change, so that its system calls fail
instead of its packets."""

import sys
from pathlib import Path

from network_scenarios import LATE_MS, WEATHER_MS, in_turn, last_for

sys.path.append(str(Path(__file__).resolve().parents[1] / "network"))
from rig import address  # noqa: E402


def outage(s, host):
    """The commands of `ip` that begin it, and those that end it."""
    others = [address(other) for other in range(s.nodes) if other != host]
    routes = [
        [[f"route {verb} {kind} {other}" for other in others] for verb in ("add", "delete")]
        for kind in ("blackhole", "prohibit", "unreachable")
    ]
    interface = [["link set eth0 down"], ["link set eth0 up"]]
    lease = [[f"address {verb} {address(host)}/16 dev eth0"] for verb in ("delete", "add")]
    return in_turn(s, [interface, lease, *routes])


def host_is_reconfigured(s):
    """For a second at a time it has no interface, address or route, and its connections are aborted then."""
    s.harmless, host = True, s.pick(s.nodes)
    begin, end = outage(s, host)
    for after_ms in range(0, WEATHER_MS, 5000):
        s.act("weather", "ip", host, *begin, after_ms=after_ms)
        s.act("reset", "reset", host, after_ms=after_ms + 200)
        s.act("weather", "ip", host, *end, after_ms=after_ms + 1000)
    last_for(s, WEATHER_MS)


def host_is_misconfigured(s):
    """The same, for longer than an error may take."""
    host = s.pick(s.nodes)
    begin, end = outage(s, host)
    s.act(f"cut:node={host}", "ip", host, *begin)
    s.act("heal", "ip", host, *end, after_ms=LATE_MS)


def frames_shrink(s):
    """A host's interface takes only smaller packets from now on. Its old connections are stuck, but new ones pass."""
    s.harmless = True
    s.act("stuck", "ip", s.pick(s.nodes), f"link set eth0 mtu {in_turn(s, [1400, 1000, 576])}")
    last_for(s, WEATHER_MS)


FAMILIES = [host_is_reconfigured, host_is_misconfigured, frames_shrink]
