"""Relays on one machine and groups, their disks and their links."""
from options import options
from harness.disks import mount_ext4
from harness.mesh import Relay, run_command, write_file
from connection import call_api
from recorder import get_time, write_record
import asyncio, contextlib, fcntl, glob, itertools, json, os, random, shutil, signal, struct, subprocess, tempfile, uuid

homes, machines, block_rules, machine_indexes = [], [], [], itertools.count()
# Route tables are small so that messages take several hops. The others force checkpoints, archival and compaction.
LIMITS = {
    "replica": {"allow_same_machine": True, "min_segment_bytes": 64 << 10, "max_segment_bytes": 256 << 10},  # so that starts use summaries
    "overlay": {"ring_offsets": [1, 4], "min_ring_entries": 0, "follow_entries": 0, "advertised_entries": 2},
    "delivery": {"message_timeout": f"{options.message_timeout}s", "compaction_slack_bytes": 512 << 10, "checkpoint_bytes": 64 << 10, "history_messages": 64, "resident_pairs": 4},
}
SHARD_COUNTS = (4, 2)  # of the first homes
EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH, LOOP_MAJOR = 0x8004587D, 2, 7


def get_shard_count(home_index):
    return SHARD_COUNTS[home_index] if home_index < len(SHARD_COUNTS) else 1


class Machine(Relay):
    def __init__(self, max_shards=1):
        index = next(machine_indexes)
        self.disk_path = f"disk{index}"
        mount_ext4(self.disk_path, size="4G")
        super().__init__(index, directory=self.disk_path + "/relay")
        self.update_settings(disable_port_mapping=True, limits={**LIMITS, "process": {"accounts_per_shard": 5, "max_shards": max_shards, "signup_pool": 150}})
        subprocess.run(["sync", "--file-system", self.disk_path], check=True)
        self.name, self.group_address, self.data_directory = f"m{self.index}", f"127.0.0.1:{9000 + self.index}", self.directory + "-data"
        self.conditions, self.prefix, self.has_started, self.is_busy = {"round_trip": options.round_trip, "group_round_trip": "2ms"}, (), False, False
        machines.append(self)

    @property
    def admin_token(self):
        return open(self.directory + "/admin.token").read().strip()

    def list_endpoints(self):
        return [f"127.0.0.1:{7000 + self.index}", self.group_address]

    def apply_conditions(self):
        blocked = {endpoint for sources, targets in block_rules if self in sources for target in targets for endpoint in target.list_endpoints()}
        path = os.path.abspath(f"conditions{self.index}.json")  # outside the image, which can be full or frozen
        write_file(path + ".new", json.dumps({"version": 1, **self.conditions, "blocked": list(blocked)}))
        os.rename(path + ".new", path)
        if not os.path.islink(self.directory + "/conditions.json"):
            os.symlink(path, self.directory + "/conditions.json")
            subprocess.run(["sync", "--file-system", self.disk_path], check=True)
        if self.is_running() and self.has_started:
            self.process.send_signal(signal.SIGUSR1)

    async def start_process(self):
        self.apply_conditions()
        await asyncio.to_thread(self.start, self.prefix, environment={"GOMAXPROCS": "4"})
        self.has_started = True
        self.apply_conditions()

    async def stop_process(self, signal_number=signal.SIGKILL):
        await self.record_status(timeout=0.3)
        self.has_started = False
        await asyncio.to_thread(self.stop, signal_number)

    def cut_power(self):
        """Stops the process, and shuts its file system down without a flush, which drops the page cache and the uncommitted journal.

        The device has no volatile cache, so a direct write to an allocated block stays, and no sector is torn."""
        self.has_started = False
        write_file(self.disk_path + "/unsynced", "a power loss must drop this")
        self.process.send_signal(signal.SIGSTOP)
        descriptor = os.open(self.disk_path, os.O_RDONLY)
        assert os.path.ismount(self.disk_path) and os.major(os.fstat(descriptor).st_dev) == LOOP_MAJOR, f"{self.disk_path} is not a mounted image"
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)
        self.process.kill()

    def remount_disk(self):
        """Follows cut_power. It blocks the event loop, because other faults write conditions.json."""
        self.process.wait()
        subprocess.run(["umount", self.disk_path], check=True)
        subprocess.run(["mount", "-o", "loop", self.disk_path + ".image", self.disk_path], check=True)
        with open(self.disk_path + "/unsynced", "a") as file:
            write_record("remount", machine=self.index, has_dropped_write=not file.tell())
        os.remove(self.disk_path + "/unsynced")

    def replace_boot(self):
        """Gives the following starts a new boot ID and an empty /dev/shm, as after a reboot."""
        path = tempfile.mkdtemp(dir=".")
        write_file(path + "/boot_id", f"{uuid.uuid4()}\n")
        self.prefix = ["unshare", "--mount", "--propagation", "slave", "sh", "-c", 'mount --bind "$0/boot_id" /proc/sys/kernel/random/boot_id && mount --bind "$0" /dev/shm && exec "$@"', path]

    async def fetch_status(self, timeout=2):
        status, reply = await call_api(self, "GET", "/v1/status", self.admin_token, timeout=timeout)
        return reply if status == 200 else {}

    async def record_status(self, timeout=5, is_final=False):
        write_record("relay_status", machine=self.index, is_final=is_final, status=await self.fetch_status(timeout))

    async def wait_until_ready(self, timeout):
        async def is_ready():
            return (await call_api(self, "GET", "/readyz", "", timeout=2))[0] == 200
        return await poll_until(is_ready, timeout)

    async def run_command(self, *arguments):
        """Repeats a command of the operator until it succeeds, at most five times."""
        for _ in range(5):
            result = await asyncio.to_thread(run_command, *arguments, "--dir", self.directory, check=False)
            if result.returncode == 0:
                return result.stdout
            write_record("command_error", machine=self.index, command=arguments[:2], error=result.stderr)
            await asyncio.sleep(2)
        raise RuntimeError(f"{arguments[:2]} at {self.name}: {result.stderr}")

    async def save_image(self, includes_keys):
        """Returns copies of the directories by their paths. The process is paused meanwhile."""
        image = {path: tempfile.mkdtemp(dir=".") for path in [self.data_directory] + [self.directory] * includes_keys}
        self.process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(0.05)
        for path, copy in image.items():
            await asyncio.to_thread(subprocess.run, ["cp", "-a", path + "/.", copy], check=True)
        self.process.send_signal(signal.SIGCONT)
        return image


def restore_image(image, keeps_inodes):
    for path, copy in image.items():
        for name in glob.glob("**", root_dir=path, recursive=True, include_hidden=True):
            if os.path.isfile(f"{path}/{name}") and not (keeps_inodes and os.path.exists(f"{copy}/{name}")):
                os.remove(f"{path}/{name}")
        subprocess.run(["cp", "-a", copy + "/.", path], check=True)
        subprocess.run(["sync", "--file-system", path], check=True)
        shutil.rmtree(copy)


class Home:
    """A relay as its clients see it. Each connection goes to a random machine, whether or not that is running."""

    def __init__(self):
        self.index, self.is_group = len(homes), len(homes) < options.groups
        self.machines = [Machine() for _ in range(options.group_size)] if self.is_group else [Machine(get_shard_count(self.index))]
        self.has_fault = False  # of a group's machine
        homes.append(self)

    @property
    def api_port(self):
        return random.choice(self.machines).api_port

    async def start_machines(self):
        first = self.machines[0]
        await asyncio.gather(*(machine.start_process() for machine in self.machines))
        self.admin_token = first.admin_token
        if self.is_group:
            await first.run_command("group", "create", "--name", first.name, "--address", first.group_address, "--public-url", f"http://127.0.0.1:{first.api_port}", "--shards", options.group_shards, "--voters", options.group_voters)
            for machine in self.machines[1:]:
                await self.join_machine(machine, first)

    async def join_machine(self, machine, member):
        invitation = (await member.run_command("group", "invite")).strip()
        await machine.run_command("group", "join", invitation, "--name", machine.name, "--address", machine.group_address, "--public-url", f"http://127.0.0.1:{machine.api_port}")

    async def fetch_id(self):
        self.id = (await call_api(self, "GET", "/v1/home", ""))[1]["relay_id"]
        write_record("relay_id", relay=self.index, id=self.id)

    async def find_leader(self):
        """Returns the leader of a random shard if all followers of all shards have caught up, or None."""
        for machine in self.machines:
            status, reply = await call_api(machine, "GET", "/v1/admin/group", self.admin_token, timeout=2)
            if status == 200 and all(shard.get("serving") and not shard["lost_redundancy"] and all(follower["caught_up"] for follower in shard["followers"]) for shard in reply["shards"]):
                leader_name = random.choice(reply["shards"])["leader"]
                return next((machine for machine in self.machines if machine.name == leader_name), None)


async def poll_until(condition, timeout):
    """Returns the first true result of the coroutine function condition, or None after timeout seconds."""
    deadline = get_time() + timeout
    while get_time() < deadline:
        if result := await condition():
            return result
        await asyncio.sleep(0.3)


@contextlib.contextmanager
def block_links(*rules):
    """Each rule is (sources, targets): those machines send nothing to these."""
    block_rules.extend(rules)
    for machine in machines:
        machine.apply_conditions()
    yield
    for rule in rules:
        block_rules.remove(rule)
    for machine in machines:
        machine.apply_conditions()
