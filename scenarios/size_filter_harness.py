"""Filters datagram sizes on the router. Without segmentation before it, a filter would see a batch of datagrams as one."""
from network_harness import *


def filter_datagram_size(relays, filtered_relay, max_payload_size):
    for relay in relays:
        relay.host.run_shell("ip link set wan gso_max_segs 1")
    interface = getattr(filtered_relay.host, "router", filtered_relay.host).interface
    rules = "".join(f"{direction} {interface} udp length > {8 + max_payload_size} drop\n" for direction in ("iifname", "oifname"))
    subprocess.run(["nft", "-f", "-"], input=f"table inet fault {{\nchain forwarded {{ type filter hook forward priority 0\n{rules}}}\n}}\n", text=True, check=True)


def use_long_bodies():
    send_message = Account.send_message
    Account.send_message = lambda self, recipient, body: send_message(self, recipient, os.urandom(1000).hex())
