"""Four dual-stack relays, and a host without an IPv4 route."""
from size_filter_harness import *


def start_dual_stack_relays():
    create_network(f"203.0.113.1:{PEER_PORT}")
    return [start_relay(index, PublicHost(index + 1).add_ipv6(), 1) for index in range(4)]


def create_ipv6_host():
    """With CONTROL=1 the host keeps its IPv4 address."""
    host = PublicHost(5).add_ipv6()
    if not IS_CONTROL:
        host.run_shell("ip -4 address flush dev wan")
    return host


def start_ipv6_relay(host):
    return start_relay(4, host, 1, "--bootstrap", f"[2001:db8:1::2]:{PEER_PORT}")


def wait_for_reachability(relay, description, is_expected):
    seconds = wait_until(lambda: is_expected(relay.get_status()["reached"]), 60)
    log(description, "after", seconds)
    if not seconds:
        finish_trial(False, f"expected {description}, but the relay is reached {relay.get_status()['reached']}")
