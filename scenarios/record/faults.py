"""Faults of machines and links, and an operator's changes. They overlap, but one disk fails at a time, and a group has one fault."""
from options import options
from harness.disks import freeze_disk
from harness.mesh import run_command, write_file
from check import is_ambiguous
from connection import call_admin, call_api
from settings import change_policy, suspend_account
from machines import Machine, block_links, homes, machines, poll_until, restore_image
from recorder import get_time, idle_records, record_fault, sleep_during_load, start_task, state, users, write_record
import asyncio, contextlib, itertools, json, math, os, random, shutil, signal, subprocess

DISK_FAULTS = ("wipe", "rollback")
EXCLUSIVE_FAULTS = (*DISK_FAULTS, "replace", "resize")  # a removed machine takes the copies of other relays with it
MAX_GROUP_SIZE = 7
blocked_pairs, adoption_sources, move_targets = set(), set(), []
MIN_IMAGE_AGE = 3  # seconds; docs/promises.md excludes a rollback to the last second of a run
disk_lock, epoch_lock, follows, request_arguments = asyncio.Lock(), asyncio.Lock(), {}, []


def write_table(path, rows):
    write_file(path, "".join(",".join(row) + "\n" for row in rows))


def choose_handles():
    """Returns new handles for some accounts: unused ones, and an exchange between two."""
    renamed = {user: f"{user.handle}-{random.randrange(1 << 20)}" for user in random.sample(users, 3) + [random.choice(state.pairs[:10])[1]]}
    if len(swappable := [user for user in users if user.is_swappable and user not in renamed]) > 1:
        first, second = random.sample(swappable, 2)
        renamed.update({first: second.published_handle, second: first.published_handle})
    return renamed


async def publish_next_epoch(has_renames=False):
    async with epoch_lock:
        handles = {user.handle: user.published_handle for user in users} | {user.handle: handle for user, handle in (choose_handles() if has_renames else {}).items()}
        write_table("accounts.csv", [("account", "id"), *((handle, name) for name, handle in handles.items()), *zip(idle_records, idle_records)])
        previous = ["--previous", "graph.snapshot"] if follows and random.random() < 0.7 else []
        for user in random.sample(users, len(users) // 10) if follows else users:
            follows[user] = {*random.choices(users, state.weights, k=4), users[users.index(user) - 1]} - {user}
        edges = [(user.handle, followee.handle) for user in users for followee in follows[user]] + list(zip(idle_records, itertools.cycle(user.handle for user in users)))
        write_table("follows.csv", [("follower", "followee"), *([handles.get(name, name) for name in edge] for edge in edges)])
        write_table("enrolments.csv", [("account", "enrolment"), *((handles[user.handle], user.record) for user in users), *idle_records.items()])
        for arguments in (["graph", "import", "--follows", "follows.csv", "--accounts", "accounts.csv", "--enrolments", "enrolments.csv", "--out", "next.snapshot", *previous],
                          *[["graph", "apply", "--previous", "next.snapshot", "--out", "next.snapshot", *request_arguments]] * bool(request_arguments),
                          ["epoch", "sign", "--snapshot", "next.snapshot", "--activate-in", "3s", "--allow-shrink", "--json"]):
            result = await asyncio.to_thread(run_command, *arguments, check=False)
            assert result.returncode == 0, result.stderr
        os.rename("next.snapshot", "graph.snapshot")
        number, published_count, start = json.loads(result.stdout)["epoch"], 0, get_time()
        for _ in range(12):
            endpoint = random.choice([machine for machine in machines if not machine.is_busy]).list_endpoints()[0]
            with contextlib.suppress(subprocess.TimeoutExpired):
                result = await asyncio.to_thread(run_command, "epoch", "publish", "epoch.json", "--snapshot", "graph.snapshot", "--relay", endpoint, check=False, timeout=15)
                published_count += result.returncode == 0
            if published_count == 2:
                break
        write_record("epoch", number=number, start=start, handles=handles, published_count=published_count, follows=[edge for edge in edges if edge[0] not in idle_records])
        await asyncio.sleep(3)
        for user in users:
            user.published_handle = handles[user.handle]
        await asyncio.sleep(1)


async def create_pools():
    """Has the first two homes create their pools for sign-ups, and lists those in every later epoch."""
    for home in homes[:2]:
        await call_admin(home, "POST", "/invites")
        await home.machines[0].run_command("account", "requests", "--out", f"requests{home.index}.csv")
        request_arguments.extend(("--requests", f"requests{home.index}.csv"))
    await publish_next_epoch()


async def move_account(user, duration, target=None):
    path, source = "/accounts/" + user.id, user.relay
    target = target or random.choice([home for home in homes + homes[:2] * 4 if home is not source and home not in adoption_sources])
    move_targets.append(target)
    with record_fault("move", account=user.handle, source=source.index, target=target.index):
        write_record("export", account=user.handle, source=source.index, target=target.index)
        status, export = await call_admin(source, "POST", f"{path}/export?to={target.id}")
        assert status == 200, export
        await sleep_during_load(random.choice((0, duration)))
        status, reply = await call_admin(target, "POST", "/imports", export)
        assert status in (200, 409), reply
        user.relay = target
        move_targets.remove(target)
        write_record("home", account=user.handle, relay=target.index)
    for _ in range(20):  # the account stays busy while the source holds its export
        if (await call_admin(source, "DELETE", path))[0] in (200, 404) or not state.is_sending:
            user.is_busy = False
            return
        await asyncio.sleep(3)


async def adopt_relay(duration):
    """Has the first group adopt a single relay, whose clients keep the old URL for duration seconds, and then move back or change it."""
    source, group = random.choice(homes[options.groups:]), homes[0]
    adopted = [user for user in users if user.relay is source]
    if not adopted or any(user.is_busy for user in adopted) or source in adoption_sources or source in move_targets:
        return
    adoption_sources.add(source)
    for user in adopted:
        user.is_busy = True
        write_record("export", account=user.handle, source=source.index, target=group.index)
    with record_fault("adopt", relay=source.index):
        while True:
            with contextlib.suppress(RuntimeError, subprocess.TimeoutExpired):
                await random.choice(group.machines).run_command("group", "adopt", "--from-url", f"http://127.0.0.1:{source.api_port}", "--from-token", source.admin_token)
                break
    for user in adopted:
        write_record("home", account=user.handle, relay=group.index, proxy=source.index)
    await sleep_during_load(10 + duration)
    for user in adopted:
        user.relay = group
        write_record("home", account=user.handle, relay=group.index)
    await asyncio.sleep(3)
    adoption_sources.remove(source)
    await asyncio.gather(*(move_account(user, 0, source) for user in adopted))


async def rotate_key(user):
    with record_fault("rotate", account=user.handle):
        user.record = (await call_admin(user.relay, "POST", f"/accounts/{user.id}/keys"))[1]["enrolment"]
        await publish_next_epoch()
    user.is_busy = False


def fill_disk(path, free_bytes):
    """Allocates all but free_bytes of the image at path, including the blocks that are reserved for root."""
    with open(path + "/filler", "wb") as file:
        size = 0
        for step in (64 << 20, 1 << 20, 4096):
            with contextlib.suppress(OSError):
                while True:
                    os.posix_fallocate(file.fileno(), size, step)
                    size += step
        file.truncate(max(0, size - free_bytes))


async def list_replicated_homes(holders):
    """Returns the indexes of the homes of which one of the machines holders stores a log."""
    statuses = await asyncio.gather(*(holder.fetch_status() for holder in holders))
    endpoints = {held["endpoint"] for status in statuses for held in status.get("held_logs") or ()}
    return {home.index for home in homes if not home.is_group and home.machines[0].list_endpoints()[0] in endpoints}


async def record_slow_start(machine, fields):
    """Extends the fault with those fields for as long as its relay waits for peers."""
    with record_fault("start", **fields):
        await machine.wait_until_ready(math.inf)


async def fail_machine(home, machine, action, duration):
    """Returns once the fault is undone, and the machine's process is running."""
    others = set(machines) - {machine}
    fields = {"relay": home.index, "machine": machine.index, "is_group": home.is_group}
    if action == "rollback":  # of the data directory by a copy or in place, or of a disk image, which boots
        variant = fields["variant"] = random.choice(("copy", "in_place", "image"))
        image = await machine.save_image(includes_keys=variant == "image")
        await asyncio.sleep(MIN_IMAGE_AGE + duration / 4)
    with record_fault(action, **fields) as fields:
        if action == "pause":
            machine.process.send_signal(signal.SIGSTOP)
            await sleep_during_load(duration)
            machine.process.send_signal(signal.SIGCONT)
        elif action in ("isolate", "cut"):
            if action == "cut":  # from one machine of its group, from all of those, or from all other relays
                siblings = set(home.machines) - {machine}
                others = random.choice(({random.choice(list(siblings))}, siblings, others - siblings))
            rules = random.sample([({machine}, others), (others, {machine})], random.choice((1, 1, 2)))
            write_record("links_blocked", machine=machine.index, rules=[[[member.index for member in side] for side in rule] for rule in rules])
            with block_links(*rules):
                await sleep_during_load(duration)
        elif action == "starve":  # the process runs for running_share of each 0.4 s
            running_share = fields["running_share"] = random.choice((0.02, 0.05, 0.2))
            deadline = get_time() + duration
            while state.is_sending and get_time() < deadline:
                machine.process.send_signal(signal.SIGSTOP)
                await asyncio.sleep(0.4 * (1 - running_share))
                machine.process.send_signal(signal.SIGCONT)
                await asyncio.sleep(0.4 * running_share)
        elif action == "fill":  # of all machines of a group in half of the cases
            filled = home.machines[:] if random.random() < 0.5 else [machine]
            free_bytes = fields["free_bytes"] = random.choice((0, 4, 20, 40, 70)) << 20
            fields["is_group"] &= len(filled) == 1  # otherwise the group is full like a single relay
            owners = await list_replicated_homes(filled)
            for member in filled:
                await asyncio.to_thread(fill_disk, member.disk_path, free_bytes)
            await sleep_during_load(duration)
            fields["replicated_relays"] = sorted(owners | await list_replicated_homes(filled))
            for member in filled:
                await asyncio.to_thread(os.remove, member.disk_path + "/filler")
                await asyncio.to_thread(subprocess.run, ["sync", member.disk_path], check=True)  # or a power loss would bring the file back
        elif action == "freeze":
            context = freeze_disk(machine.disk_path)
            await asyncio.to_thread(context.__enter__)
            try:
                await sleep_during_load(duration)
            finally:
                context.__exit__(None, None, None)
        elif action == "loss":
            machine.conditions["loss"] = random.choice((0.05, 0.3))
            machine.apply_conditions()
            await sleep_during_load(duration)
            machine.conditions["loss"] = 0
            machine.apply_conditions()
        elif action == "clock":
            if "clock_offset" in machine.conditions or sum("clock_offset" in other.conditions for other in machines) < len(machines) // 4:
                fields["offset"] = random.choice((-1, 1)) * random.choice((20, 600, 7200, 200000))
                machine.conditions["clock_offset"] = f"{fields['offset']}s"
                machine.apply_conditions()
        elif action == "drain":
            await machine.run_command("group", "drain")
            await sleep_during_load(duration)
            await machine.run_command("group", "drain", "--undo")
        elif action == "replace" and len(home.machines) < MAX_GROUP_SIZE:
            await replace_machine(home, machine)
        elif action in ("replace", "resize"):
            await resize_group(home, machine)
        else:
            rules = []
            if action == "stall":  # it hears nothing, and so dies with records that are not committed
                rules = [(others, {machine})]
            elif action in DISK_FAULTS and random.random() < 0.6:  # its last records are then on no replica
                endpoints = {replica["endpoint"] for replica in (await machine.fetch_status()).get("replicas") or ()}
                rules = [({machine}, {other for other in others if other.list_endpoints()[0] in endpoints})]
            with block_links(*rules):
                await sleep_during_load(duration if action == "stall" else 0.2)
                fields["stopped_at"] = get_time()
                if action == "power":
                    machine.cut_power()
                    machine.remount_disk()
                else:
                    await machine.stop_process(signal.SIGTERM if action == "term" else signal.SIGKILL)
            if action == "wipe":
                shutil.rmtree(machine.data_directory)
            elif action == "rollback":
                restore_image(image, keeps_inodes=variant != "copy")
            if action in ("reboot", "power") or action == "rollback" and variant == "image":
                machine.replace_boot()
            await sleep_during_load(min(duration, 3) if action in DISK_FAULTS else duration)
            await machine.start_process()
            if not await machine.wait_until_ready(60):
                start_task(record_slow_start(machine, fields))


async def add_machine(home, member):
    machine = Machine()
    machine.is_busy = True
    await machine.start_process()
    await home.join_machine(machine, member)
    home.machines.append(machine)
    machine.is_busy = False
    return machine


async def discard_machine(home, machine):
    await asyncio.sleep(3)  # clients still use the removed machine
    home.machines.remove(machine)
    machines.remove(machine)
    if machine.is_running():
        await machine.stop_process()


async def replace_machine(home, machine):
    """Replaces a group's machine, which is killed before or after that."""
    member = random.choice([other for other in home.machines if other is not machine])
    if random.random() < 0.5:
        await machine.stop_process()
    replacement = await add_machine(home, member)
    await member.run_command("group", "replace", machine.name, "--with", replacement.name)
    await discard_machine(home, machine)


async def resize_group(home, machine):
    """Adds a machine to a group of the initial size, or removes machine from a larger one."""
    member = random.choice([other for other in home.machines if other is not machine])
    if len(home.machines) < min(options.group_size + 1, MAX_GROUP_SIZE):
        await add_machine(home, member)
        await member.run_command("group", "rebalance")
    else:
        await member.run_command("group", "remove", machine.name)
        await discard_machine(home, machine)


async def stop_majority(home, duration):
    """Kills or reboots a majority or all of a group's machines, or cuts their power. The group is then down like a single relay."""
    stopped, action = random.sample(home.machines, random.randint(len(home.machines) // 2 + 1, len(home.machines))), random.choice(("kill", "reboot", "power"))
    with record_fault(action, relay=home.index, machines=[machine.index for machine in stopped], stops_group=len(stopped) == len(home.machines)):
        for machine in stopped:
            machine.is_busy = True
        if action == "power":
            for machine in stopped:
                machine.cut_power()
            for machine in stopped:
                machine.remount_disk()
        else:
            await asyncio.gather(*(machine.stop_process() for machine in stopped))
        start = get_time()
        await sleep_during_load(duration)
        if len(home.machines) - len(stopped) <= options.group_voters // 2:
            write_record("no_majority", relay=home.index, start=start)
        for machine in stopped:
            if action != "kill":
                machine.replace_boot()
            await machine.start_process()
            machine.is_busy = False
            await sleep_during_load(duration / 4 / len(stopped))
        await stopped[0].wait_until_ready(60)


async def cause_elections(home, duration):
    """Pauses each machine of a group for about an election timeout, at random times. The pauses overlap, so a majority is often absent."""
    async def pause_repeatedly(machine, deadline, mean_interval):
        while state.is_sending and get_time() < deadline:
            await asyncio.sleep(random.uniform(0, 2 * mean_interval))
            machine.process.send_signal(signal.SIGSTOP)
            await asyncio.sleep(random.uniform(0.6, 1.8))
            machine.process.send_signal(signal.SIGCONT)

    mean_interval = random.choice((0.5, 1.5, 3))
    with record_fault("elections", relay=home.index, mean_interval=mean_interval):
        await asyncio.gather(*(pause_repeatedly(machine, get_time() + duration, mean_interval) for machine in home.machines))


async def set_block(sender, recipient, method):
    """Repeats the request until it succeeds. Returns False if an attempt may still take effect."""
    is_definite = True
    while state.is_reading:
        status, reply = await call_api(recipient.relay, method, f"{recipient.path}/blocks/{sender.id}", recipient.token)
        if status in (200, 204):
            return is_definite
        is_definite &= not is_ambiguous({"status": status, "reply": reply})
        await asyncio.sleep(1)


async def wait_for_replicas():
    """Returns once every relay on one machine has had complete replicas, which ends a disk's fault."""
    async def wait_for_machine(machine):
        async def is_replicated():
            status = await machine.fetch_status()
            return status.get("ready") and all(replica.get("state") == "caught_up" for replica in status["replicas"])
        await poll_until(is_replicated, options.duration)
    await asyncio.sleep(5)
    await asyncio.gather(*(wait_for_machine(home.machines[0]) for home in homes if not home.is_group))


async def inject_machine_fault(action, is_group, duration):
    candidates = [home for home in homes + homes[:2] * 3 if home.is_group == is_group and not home.has_fault]
    if not candidates or action in EXCLUSIVE_FAULTS and disk_lock.locked() or not is_group and sum(home.has_fault for home in homes) >= len(homes) // 3:
        return
    home = random.choice(candidates)
    machine, home.has_fault = home.machines[0], True
    async with disk_lock if action in EXCLUSIVE_FAULTS else contextlib.nullcontext():
        if is_group:
            machine = random.choice([await home.find_leader() or machine] * 4 + home.machines)
        machine.is_busy = True
        if action in ("outage", "elections"):
            await (stop_majority if action == "outage" else cause_elections)(home, duration)
        else:
            await fail_machine(home, machine, action, duration)
        machine.is_busy = False
        if is_group and not await poll_until(home.find_leader, 60):
            return write_record("group_degraded", relay=home.index, statuses=[await other.fetch_status() for other in home.machines])
        home.has_fault = False
        if action in EXCLUSIVE_FAULTS:
            await wait_for_replicas()


async def inject_fault(action):
    duration = random.choice((0.01, 0.05, 0.25, 1)) * options.max_outage * random.uniform(0.3, 1)
    if action in ("epoch", "rename"):
        if not epoch_lock.locked():
            await publish_next_epoch(has_renames=action == "rename")
    elif action == "adopt":
        await adopt_relay(duration)
    elif action == "policy":
        await change_policy(random.choice(state.pairs[:40])[1], duration)
    elif action == "suspend":
        await suspend_account(random.choice(state.pairs[:40])[0], duration)
    elif action == "rebalance":
        home = random.choice(homes[options.groups:options.groups + 2])
        with record_fault(action, relay=home.index):
            await call_admin(home, "POST", "/rebalance", attempt_count=1)
    elif action == "block":
        sender, recipient = random.choice(state.pairs[:40])
        if (sender, recipient) in blocked_pairs:
            return
        blocked_pairs.add((sender, recipient))
        with record_fault(action, sender=sender.handle, recipient=recipient.handle) as fields:
            fields["has_ended"] = False
            is_definite = await set_block(sender, recipient, "PUT")
            fields["confirmed_at"] = get_time()
            await sleep_during_load(duration)
            fields["undone_at"] = get_time()
            await set_block(sender, recipient, "DELETE")
            fields["has_ended"] = is_definite
        await asyncio.sleep(15)
        blocked_pairs.remove((sender, recipient))
    elif action in ("move", "rotate"):
        user = random.choice(random.choice(state.pairs[:random.choice((10, 60))]))
        if not user.is_busy:
            user.is_busy = True
            await (move_account(user, duration) if action == "move" else rotate_key(user))
    elif action == "partition":  # between homes, so no group is split
        side_homes = random.sample(homes, random.randint(2, len(homes) // 2))
        side = {machine for home in side_homes for machine in home.machines}
        rules = [(side, set(machines) - side), (set(machines) - side, side)][:random.choice((1, 2, 2))]
        with record_fault(action, side=[home.index for home in side_homes], direction_count=len(rules)), block_links(*rules):
            await sleep_during_load(duration)
    else:
        await inject_machine_fault(action.removeprefix("group_"), action.startswith("group_"), duration)
