"""Gives each relay its own network namespace. The script's namespace routes between them and has no other interface."""
import collections, concurrent.futures, contextlib, ctypes, functools, random
from .mesh import *

CLONE_NEWNET = 0x40000000
LIBC = ctypes.CDLL(None, use_errno=True)
ROUTER_ADDRESS, PEER_PORT = "203.0.113.254", 7400


def run_shell(script):
    subprocess.run(["sh", "-ec", script], check=True)


@functools.cache
def enable_routing():
    write_file("/proc/sys/net/ipv4/ip_forward", "1")
    run_shell(f"ip address add {ROUTER_ADDRESS}/32 dev lo")


class Namespace:
    def __init__(self):
        enable_routing()
        holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "ip link set lo up; echo; exec sleep 3000"], stdout=subprocess.PIPE)
        processes.append(holder)
        holder.stdout.readline()
        self.pid, self.descriptor = holder.pid, os.open(f"/proc/{holder.pid}/ns/net", os.O_RDONLY)

    @contextlib.contextmanager
    def enter(self):
        """Moves the calling thread into the namespace for the duration of the block."""
        previous = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        if LIBC.setns(self.descriptor, CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), "setns")
        try:
            yield
        finally:
            LIBC.setns(previous, CLONE_NEWNET)
            os.close(previous)

    def run_shell(self, script):
        with self.enter():
            run_shell(script)

    def load_rules(self, rules):
        with self.enter():
            subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)

    def set_filter(self, input_rules="", output_rules=""):
        """Replaces the namespace's packet filter."""
        self.load_rules(f"""table inet fault {{}}
            delete table inet fault
            table inet fault {{
                chain inbound {{ type filter hook input priority 0; iif lo accept
                    {input_rules}
                }}
                chain outbound {{ type filter hook output priority 0; oif lo accept
                    {output_rules}
                }}
            }}\n""")


class PublicHost(Namespace):
    """Has the address 203.0.113.NUMBER."""

    def __init__(self, number):
        super().__init__()
        self.number, self.interface = number, f"host{number}"
        run_shell(f"ip link add name {self.interface} type veth peer name wan netns {self.pid}; ip link set {self.interface} up")
        self.set_address(f"203.0.113.{number}")

    def set_address(self, address):
        self.address = address
        run_shell(f"ip -4 route flush dev {self.interface}; ip route replace {address}/32 dev {self.interface}")
        self.run_shell(f"ip link set wan up; ip -4 address flush dev wan; ip address add {address}/32 dev wan; "
                       f"ip route replace default via {ROUTER_ADDRESS} dev wan onlink")

    def add_ipv6(self):
        prefix = f"2001:db8:{self.number}"
        write_file("/proc/sys/net/ipv6/conf/all/forwarding", "1")
        run_shell(f"ip address add {prefix}::1/64 dev {self.interface} nodad")
        self.run_shell(f"ip address add {prefix}::2/64 dev wan nodad; ip -6 route add default via {prefix}::1")
        return self


class HomeRouter(PublicHost):
    """Masquerades 192.168.1.0/24. With is_symmetric, each destination gets another source port."""

    def __init__(self, number, is_symmetric=False):
        super().__init__(number)
        self.host_count = 0
        self.run_shell("ip link add lan type bridge; ip address add 192.168.1.1/24 dev lan; ip link set lan up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        self.load_rules(f"""table ip nat {{
            chain forwarded {{ type nat hook prerouting priority -100; }}
            chain outbound {{ type nat hook postrouting priority 100; oifname wan masquerade {"fully-random" if is_symmetric else ""}; }}
        }}\n""")
        self.set_filter("iifname wan drop")

    def add_host(self, forwarded_port=None):
        host = Namespace()
        self.host_count += 1
        host.router, host.address, interface = self, f"192.168.1.{self.host_count + 1}", f"port{self.host_count}"
        self.run_shell(f"ip link add name {interface} type veth peer name wan netns {host.pid}; ip link set {interface} master lan up")
        host.run_shell(f"ip link set wan up; ip address add {host.address}/24 dev wan; ip route add default via 192.168.1.1")
        if forwarded_port:
            self.load_rules("".join(f"add rule ip nat forwarded iifname wan {protocol} dport {forwarded_port} dnat to {host.address}:{PEER_PORT}\n"
                                    for protocol in ("udp", "tcp")))
        return host


class HostedRelay(Relay):
    """A relay in the namespace host, on the default peer port."""

    def __init__(self, index, host, *init_arguments, **settings):
        self.host, self.accounts = host, []
        super().__init__(index, *init_arguments, listen=f":{PEER_PORT}")
        if settings:
            self.update_settings(**settings)

    def start(self, **options):
        with self.host.enter():
            return super().start(**options)

    def send_request(self, *arguments, **options):
        with self.host.enter():
            return super().send_request(*arguments, **options)

    def create_accounts(self, count):
        with self.host.enter():
            for _ in range(count):
                self.accounts.append(Account(self, f"user{self.index}x{len(self.accounts)}"))
        return self

    def run_command(self, *arguments, **options):
        with self.host.enter():
            return run_command(*arguments, "--dir", self.directory, **options).stdout


def publish_accounts(relays, accounts=None, timeout=90):
    """Enrols accounts, by default those of all relays, in a fixed random ring order. Uploads the epoch to relays[0]."""
    accounts = list(accounts or [account for relay in relays for account in relay.accounts])
    random.Random(1).shuffle(accounts)
    import_graph(accounts)
    return publish_epoch(relays, endpoint=f"{relays[0].host.address}:{PEER_PORT}", timeout=timeout)


def probe_pairs(pairs, timeout):
    """Sends one message for each (sender, recipient). Returns {pair: state} for those not delivered within timeout seconds."""
    def send_probe(pair):
        return pair, pair[0].send_message(pair[1].handle, "probe")

    undelivered, pending, start = {}, {}, time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(16) as pool:
        for pair, (code, reply) in pool.map(send_probe, pairs):
            if code == 202:
                pending[pair] = reply["id"]
            else:
                undelivered[pair] = {"state": f"HTTP {code}", "reply": reply}
    while pending:
        for pair, message_id in list(pending.items()):
            message = pair[0].get_message(message_id)
            undelivered[pair] = message if isinstance(message, dict) else {"state": message}
            if undelivered[pair].get("state") in ("delivered", "failed"):
                del pending[pair]
            if undelivered[pair].get("state") == "delivered":
                del undelivered[pair]
        if not pending or time.monotonic() - start > timeout:
            break
        time.sleep(2)
    log(f"{len(pairs) - len(undelivered)} of {len(pairs)} delivered after {time.monotonic() - start:.0f} s", summarize_states(undelivered) or "")
    return undelivered


def summarize_states(undelivered):
    return dict(collections.Counter(f"relay{sender.relay.index}->relay{recipient.relay.index} {state.get('state')}"
                                    for (sender, recipient), state in undelivered.items()))


def list_pairs(senders, recipients=None):
    """Pairs the first account of each relay in senders with every account of the other relays in recipients."""
    return [(sender.accounts[0], account) for sender in senders if sender.accounts
            for recipient in recipients or senders if recipient is not sender for account in recipient.accounts]


def log_statuses(relays):
    for relay in relays:
        status = relay.get_status()
        log(f"relay{relay.index}", {key: status.get(key) for key in ("ready", "peers", "reached")},
            [problem for problem in status.get("problems") or [] if "same machine" not in str(problem)])


UDP_DROP_RULE = "meta l4proto udp drop"
DELIVERY_TIMEOUT = int(os.environ.get("DELIVERY_TIMEOUT", 120))  # 285 waits for the failure notices


def start_hosted_relay(index, host, account_count, *init_arguments):
    return HostedRelay(index, host, *init_arguments).create_accounts(account_count).start()


def start_public_relays(relay_count, account_count):
    """Creates the network. Relay 0, at 203.0.113.1, is its bootstrap relay."""
    create_network(f"203.0.113.1:{PEER_PORT}")
    return [start_hosted_relay(index, PublicHost(index + 1), account_count) for index in range(relay_count)]


def require_delivery(relays):
    if probe_pairs(list_pairs(relays), 45):
        log("setup error: messages were not delivered before the trigger")
        sys.exit(2)


def finish_with_probe(relays, context):
    pairs = list_pairs(relays)
    undelivered = probe_pairs(pairs, DELIVERY_TIMEOUT)
    log_statuses(relays)
    states = dict(collections.Counter(f"{state.get('state')}/{state.get('reason')}" for state in undelivered.values()))
    finish_trial(not undelivered, f"{context}: {len(undelivered)} of {len(pairs)} messages not delivered within {DELIVERY_TIMEOUT} s {states}; "
                                  f"{sum(relay.is_ready() for relay in relays)} of {len(relays)} relays are ready")


# Filters datagram sizes on the router. Without segmentation before it, a filter would see a batch of datagrams as one.

def filter_datagram_size(relays, filtered_relay, max_payload_size):
    for relay in relays:
        relay.host.run_shell("ip link set wan gso_max_segs 1")
    interface = getattr(filtered_relay.host, "router", filtered_relay.host).interface
    rules = "".join(f"{direction} {interface} udp length > {8 + max_payload_size} drop\n" for direction in ("iifname", "oifname"))
    subprocess.run(["nft", "-f", "-"], input=f"table inet fault {{\nchain forwarded {{ type filter hook forward priority 0\n{rules}}}\n}}\n", text=True, check=True)


def use_long_bodies():
    send_message = Account.send_message
    Account.send_message = lambda self, recipient, body: send_message(self, recipient, os.urandom(1000).hex())


def start_dual_stack_relays():
    create_network(f"203.0.113.1:{PEER_PORT}")
    return [start_hosted_relay(index, PublicHost(index + 1).add_ipv6(), 1) for index in range(4)]


def create_ipv6_host():
    """With CONTROL=1 the host keeps its IPv4 address."""
    host = PublicHost(5).add_ipv6()
    if not IS_CONTROL:
        host.run_shell("ip -4 address flush dev wan")
    return host


def start_ipv6_relay(host):
    return start_hosted_relay(4, host, 1, "--bootstrap", f"[2001:db8:1::2]:{PEER_PORT}")


def wait_for_reachability(relay, description, is_expected):
    seconds = wait_until(lambda: is_expected(relay.get_status()["reached"]), 60)
    log(description, "after", seconds)
    if not seconds:
        finish_trial(False, f"expected {description}, but the relay is reached {relay.get_status()['reached']}")
