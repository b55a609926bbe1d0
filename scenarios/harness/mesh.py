"""Relays, accounts and epochs inside private network and mount namespaces. Importing it enters those, which requires root."""
import atexit, hashlib, http.client, json, os, shutil, signal, subprocess, sys, tempfile, time, urllib.parse

if len(sys.argv) < 2:
    sys.exit(f"usage: {sys.argv[0]} PROGRAM_DIRECTORY")
if os.environ.get("MESH_IN_NAMESPACE") != "1":
    os.environ["MESH_IN_NAMESPACE"] = "1"
    os.execvp("unshare", ["unshare", "--net", "--mount", "--propagation", "private", sys.executable, "-B", "-u", *sys.argv])

PROGRAM = TESTED_PROGRAM = os.path.abspath(os.path.join(sys.argv[1], "hypermesh"))
WORK_DIRECTORY = tempfile.mkdtemp(prefix="trial-", dir=os.environ.get("TRIAL_DIRECTORY"))
START_TIME = time.monotonic()
IS_CONTROL = os.environ.get("CONTROL") == "1"  # leave the trigger out; the script must then pass
processes, mount_points, created_accounts = [], [], []


def clean_up():
    for process in processes:
        if process.poll() is None:
            process.kill()
            process.wait()
    for path in mount_points:
        subprocess.run(["umount", "--lazy", path])
    if not os.environ.get("KEEP_FILES"):
        shutil.rmtree(WORK_DIRECTORY, ignore_errors=True)


def write_file(path, text):
    with open(path, "w", encoding="utf-8") as file:
        file.write(text)


def write_hosts(**addresses):
    """Replaces the namespace's name records. Keyword NAME defines NAME.test."""
    write_file("hosts", "127.0.0.1 localhost\n" + "".join(f"{address} {name}.test\n" for name, address in addresses.items()))


atexit.register(clean_up)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.excepthook = lambda *error: (sys.__excepthook__(*error), print("setup error:", repr(error[1]), flush=True), clean_up(), os._exit(2))
os.chdir(WORK_DIRECTORY)
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
write_hosts()
write_file("resolv.conf", "nameserver 127.0.0.1\n")
for name in ("hosts", "resolv.conf"):
    subprocess.run(["mount", "--bind", name, "/etc/" + name], check=True)


def log(*values, sep=" "):
    print(f"[{time.monotonic() - START_TIME:6.1f}s]", *values, sep=sep, flush=True)


def finish_trial(is_passing, description):
    log("PASS:" if is_passing else "FAIL:", description)
    sys.exit(0 if is_passing else 1)


def require(value, description):
    if not value:
        log("setup error:", description)
        sys.exit(2)
    return value


def run_command(*arguments, check=True, program=None, environment=None, timeout=120):
    result = subprocess.run([program or PROGRAM, *map(str, arguments)], capture_output=True, text=True, timeout=timeout,
                            env={**os.environ, **(environment or {})})
    if check and result.returncode:
        log(f"setup error: {arguments} exited with {result.returncode}: {result.stderr}")
        sys.exit(2)
    return result


def run_json(*arguments, **options):
    return json.loads(run_command(*arguments, "--json", **options).stdout)


def wait_until(condition, timeout):
    """Returns the elapsed seconds, or None after timeout."""
    start = time.monotonic()
    while time.monotonic() - start < timeout:
        if condition():
            return round(time.monotonic() - start, 1) or 0.01
        time.sleep(0.2)
    return None


def mount_tmpfs(path, options):
    os.makedirs(path)
    subprocess.run(["mount", "-t", "tmpfs", "-o", options, "tmpfs", path], check=True)
    mount_points.append(os.path.abspath(path))


class Relay:
    def __init__(self, index, *init_arguments, directory=None, listen=None, initialize=True):
        self.index, self.api_host, self.api_port, self.process = index, "127.0.0.1", 8000 + index, None
        self.directory = os.path.abspath(directory or f"relay{index}")
        self.log_path, self.needs_confirmation = f"relay{index}.log", False
        if initialize:
            run_command("init", "--network", "network.json", "--dir", self.directory, "--listen", listen or f"127.0.0.1:{7000 + index}",
                        "--api-listen", f"127.0.0.1:{self.api_port}", *init_arguments)

    def update_settings(self, **members):
        path = self.directory + "/relay.json"
        write_file(path, json.dumps({**json.load(open(path)), **members}))

    def set_conditions(self, **conditions):
        write_file(self.directory + "/conditions.json", json.dumps({"version": 1, **conditions}))
        if self.is_running():
            self.process.send_signal(signal.SIGUSR1)
            time.sleep(0.3)

    def is_running(self):
        return self.process is not None and self.process.poll() is None

    def start(self, prefix=(), program=None, environment=None):
        self.process = subprocess.Popen([*prefix, program or PROGRAM, "relay", "--dir", self.directory],
                                        stderr=open(self.log_path, "a"), env={**os.environ, **(environment or {})})
        processes.append(self.process)
        wait_until(lambda: not self.is_running() or self.send_request("GET", "/healthz")[0] == 200, 20)
        if self.needs_confirmation and self.is_running():
            self.needs_confirmation = False
            run_command("confirm-first-start", "--dir", self.directory, program=program)
        return self

    def stop(self, signal_number=signal.SIGTERM):
        self.process.send_signal(signal_number)
        self.process.wait()

    def send_request(self, method, path, token=None, body=None, headers=None, timeout=15):
        connection = http.client.HTTPConnection(self.api_host, self.api_port, timeout=timeout)
        try:
            connection.request(method, path, None if body is None else json.dumps(body),
                               {**({"Authorization": "Bearer " + token} if token else {}), **(headers or {})})
            response = connection.getresponse()
            text = response.read().decode()
            return response.status, json.loads(text) if text.startswith("{") else text
        except (OSError, http.client.HTTPException) as error:
            return 0, repr(error)
        finally:
            connection.close()

    def is_ready(self):
        return self.send_request("GET", "/readyz")[0] == 200

    def get_status(self):
        code, status = self.send_request("GET", "/v1/status", open(self.directory + "/admin.token").read().strip())
        return status if code == 200 else {"problems": [status]}

    def describe_status(self):
        status = self.get_status()
        return {key: status.get(key) for key in ("ready", "epoch", "peers", "problems")}

    def block_downloads(self):
        """Makes the cache read-only. A firewall would not do, because a snapshot also travels inside a link.
        Returns a function that undoes this."""
        cache_directory = json.load(open(self.directory + "/relay.json")).get("cache_dir") or self.directory + "-data/cache"
        subprocess.run(["mount", "--bind", "-o", "ro", cache_directory, cache_directory], check=True)
        mount_points.append(cache_directory)
        return lambda: (subprocess.run(["umount", "--lazy", cache_directory], check=True), mount_points.remove(cache_directory))

    def read_log(self, line_count=5):
        return "".join(open(self.log_path).readlines()[-line_count:])


class Account:
    def __init__(self, relay, handle, *arguments, **options):
        """Before the relay's first start, this needs --force, and that start a confirmation. The releases that lack either need neither."""
        command = ["account", "create", "--json", "--dir", relay.directory, *arguments]
        is_new = relay.process is None and (relay.needs_confirmation or not os.path.exists(relay.directory + "/relay.key"))
        read_help = lambda *words: run_command(*words, "--help", program=options.get("program")).stdout
        if is_new and "--force" in read_help("account", "create") and "confirm-first-start" in read_help():
            relay.needs_confirmation, command = True, command + ["--force"]
        created = json.loads(run_command(*command, "--", handle, **options).stdout)
        self.relay, self.handle, self.token, self.created = relay, handle, created["token"], created
        self.record = find_record(created)
        self.former_tokens = []  # a second loss can leave the relay with only an earlier one
        created_accounts.append(self)
        self.path = "/v1/accounts/" + urllib.parse.quote(handle, safe="")

    def send_message(self, recipient, body, **fields):
        return self.relay.send_request("POST", self.path + "/messages", self.token, {"to": recipient, "body": body, **fields})

    def get_message(self, message_id):
        return self.relay.send_request("GET", f"{self.path}/messages/{message_id}", self.token)[1]

    def deliver_message(self, recipient, body="probe", timeout=15):
        """Returns "delivered", or else a description of the refusal or the last state."""
        code, saved = self.send_message(recipient, body)
        if code != 202:
            return f"HTTP {code} {saved}"
        wait_until(lambda: "pending" not in str(self.get_message(saved["id"])), timeout)
        state = self.get_message(saved["id"])
        return "delivered" if isinstance(state, dict) and state.get("state") == "delivered" else str(state)

    def list_events(self, query=""):
        code, page = self.relay.send_request("GET", f"{self.path}/events?limit=10000&{query}", self.token)
        return page["events"] if code == 200 else []

    def list_bodies(self):
        return [event.get("body") for event in self.list_events("types=message")]


def get_token_id(token):
    return hashlib.sha256(token.encode()).hexdigest()[:16]


def reissue_tokens(relay):
    """Replaces the void tokens of relay, and gives each Account its new one. Returns the new tokens by the IDs of the void ones."""
    replacements = {}

    def run_reissue():
        result = run_command("account", "token", "reissue", "--all", "--json", "--dir", relay.directory, check=False)
        replacements.update({line["replaces"]: line["token"] for line in map(json.loads, result.stdout.splitlines()) if "replaces" in line} if result.stdout.startswith('{"') else {})
        return result.returncode == 0

    if not wait_until(run_reissue, 90):
        log("setup error: the tokens were not reissued:", relay.describe_status())
        sys.exit(2)
    for account in created_accounts:
        for token in [account.token, *account.former_tokens]:
            if get_token_id(token) in replacements:
                account.former_tokens.append(account.token)
                account.token = replacements[get_token_id(token)]
                break
    return replacements


def reissue_void_tokens(relay):
    """Calls reissue_tokens if relay is ready and reports void tokens. Returns True, for use in a condition."""
    status = relay.get_status()
    if status.get("ready") and "void tokens" in str(status.get("problems")):
        reissue_tokens(relay)
    return True


def find_record(result):
    return next(value for value in result.values() if str(value).startswith("hmenrol1."))


def create_network(bootstrap="127.0.0.1:7000"):
    run_command("network", "init", "--name", "trial", "--test", "--bootstrap", bootstrap)


def import_graph(accounts, extra_handles=(), records=None, check=True):
    """Writes graph.snapshot: a ring of 40 filler accounts, each given account, and its enrolment record."""
    handles = [account.handle for account in accounts] + [f"filler{index}" for index in range(40)] + list(extra_handles)
    handles = list(dict.fromkeys(handles))
    write_file("follows.csv", "follower,followee\n" + "".join(f'"{handle}","{handles[index - 1]}"\n' for index, handle in enumerate(handles)))
    records = records or [(account.handle, account.record) for account in accounts]
    write_file("enrolments.csv", "account,enrolment\n" + "".join(f'"{handle}",{record}\n' for handle, record in records))
    return run_command("graph", "import", "--follows", "follows.csv", "--enrolments", "enrolments.csv", "--out", "graph.snapshot", check=check)


def publish_epoch(relays, *sign_arguments, endpoint=None, timeout=40, **options):
    number = run_json("epoch", "sign", "--snapshot", "graph.snapshot", "--activate-in", "1s", "--allow-shrink", *sign_arguments, **options)["epoch"]
    run_command("epoch", "publish", "epoch.json", "--snapshot", "graph.snapshot", *(["--relay", endpoint] if endpoint else []))
    if not wait_until(lambda: all(relay.get_status().get("epoch") == number and relay.is_ready() for relay in relays), timeout):
        log(f"setup error: epoch {number} is not active:", [relay.describe_status() for relay in relays])
        sys.exit(2)
    if number == 1 and len(relays) > 2:  # as "cluster up" does; a scenario's limits can forbid a second replica
        wait_until(lambda: all(str(relay.get_status().get("replicas")).count("caught_up") >= 2 for relay in relays), 5)
    return number


def upgrade_relays(relays):
    """Restarts those of relays that are running with the tested program, together, because wire versions cannot link."""
    global PROGRAM
    running = [relay for relay in relays if relay.is_running()]
    for relay in running:
        relay.stop()
    PROGRAM = TESTED_PROGRAM
    for relay in running:
        relay.start()


def start_mesh(relay_count=4, prepare=None):
    """Returns ready relays and their accounts. Relay N hosts userN."""
    create_network()
    relays = [(prepare and prepare(index)) or Relay(index) for index in range(relay_count)]
    for relay in relays:
        if not relay.is_running():
            relay.start()
    accounts = [Account(relay, f"user{relay.index}") for relay in relays]
    import_graph(accounts)
    publish_epoch(relays)
    return relays, accounts
