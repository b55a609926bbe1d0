#!/usr/bin/env python3
"""Records a run of real relays under load and faults. It needs root. See --help and docs/testing.md."""
import os, sys
sys.dont_write_bytecode = True
sys.path.append(os.path.dirname(os.path.dirname(os.path.abspath(__file__))))
from options import options
from harness.mesh import create_network, log
from clients import User, probe_new_accounts, probe_token, run_pair, unsettled_deliveries
from connection import call_admin, call_api
from faults import create_pools, inject_fault, publish_next_epoch
from machines import Home, homes, machines, poll_until
from probes import probe_history, probe_sign_up, send_ephemeral_message
from recorder import get_time, idle_records, record_file, start_task, state, tasks, users, write_record
from settings import delete_history, run_setting_clients
import asyncio, glob, random, resource, shutil, subprocess

MAX_BATCH_SIZE = 1000


async def probe_relays():
    while state.is_reading:
        user = random.choice(users[:3])
        for machine in list(machines):
            if machine.has_started and not machine.is_busy and not machine.is_running():
                machine.has_started = False
                write_record("unexpected_exit", machine=machine.index, code=machine.process.returncode, log=machine.read_log(60))
                start_task(machine.start_process())
            status, reply = await call_api(machine, "GET", "/v1/addresses/" + user.id, "", timeout=0.3)
            if status == 200:
                write_record("address", machine=machine.index, reply=reply)
        if state.is_sending:
            start_task(probe_token(random.choice(random.choice(state.pairs))))
            start_task(probe_new_accounts(random.choice(users).relay))
        await asyncio.sleep(0.5)


async def probe_features():
    while state.is_sending:
        start_task(send_ephemeral_message(*random.choice(state.pairs)))
        if (user := random.choice(random.choice(state.pairs[:40]))).has_history:
            start_task(delete_history(user) if random.random() < 0.1 else probe_history(user))
        if random.random() < 0.2:
            start_task(probe_sign_up(random.choice(homes[:2])))
        await asyncio.sleep(0.2)


async def create_idle_accounts():
    for first in range(0, options.idle_accounts, MAX_BATCH_SIZE):
        handles = [f"idle{index}" for index in range(first, min(first + MAX_BATCH_SIZE, options.idle_accounts))]
        _, reply = await call_admin(homes[0], "POST", "/account-batches", {"accounts": [{"account": handle} for handle in handles]})
        idle_records.update({handle: result["created"]["enrolment"] for handle, result in zip(handles, reply["results"]) if "created" in result})


async def start_network():
    create_network("127.0.0.1:7000,127.0.0.1:7003,127.0.0.1:7006")
    await asyncio.gather(*[Home().start_machines() for _ in range(options.relays)])
    users.extend(User(f"user{index}") for index in range(options.accounts))
    state.weights = [1 / (index + 2) for index in range(len(users))]
    placement = homes + random.choices(homes, [1 / (index + 1) for index in range(len(homes))], k=len(users) - len(homes))
    state.pairs = list(dict.fromkeys((random.choice(users), random.choices(users, state.weights)[0]) for _ in range(options.pairs)))
    await asyncio.gather(*(user.create_account(home) for user, home in zip(users, random.sample(placement, len(placement)))))
    await create_idle_accounts()
    await publish_next_epoch()
    assert all(await asyncio.gather(*(machine.wait_until_ready(90) for machine in machines))), [machine.describe_status() for machine in machines]
    await create_pools()
    await asyncio.gather(*(home.fetch_id() for home in homes), *(user.start_readers() for user in users))


async def apply_load():
    shares = [1 / (index + 4) for index in range(len(state.pairs))]
    for index, (sender, recipient) in enumerate(state.pairs):
        start_task(run_pair(index, sender, recipient, options.rate * shares[index] / sum(shares)))
    start_task(probe_relays())
    start_task(probe_features())
    run_setting_clients()
    log("the load starts")
    deadline, fault_tasks = get_time() + options.duration, []
    while get_time() < deadline:
        await asyncio.sleep(min(10, random.expovariate(1 / options.fault_interval)))
        fault_tasks.append(start_task(inject_fault(random.choice(options.faults.split(","))) if options.faults else asyncio.sleep(0)))
    state.is_sending = False
    write_record("load_end")
    await asyncio.wait(fault_tasks, timeout=100)
    log("the faults are undone")


async def is_settled():
    statuses = await asyncio.gather(*(machine.fetch_status() for machine in machines))  # a retry has no sent event, so unsettled_deliveries lacks it
    return not state.request_count and not unsettled_deliveries and not any(status.get(key + "_messages") for status in statuses for key in ("pending", "overdue", "unsettled"))


async def record_run():
    write_record("options", **vars(options))
    await start_network()
    await apply_load()
    await asyncio.sleep(5)
    write_record("drained", is_settled=bool(await poll_until(is_settled, options.message_timeout + 100)))
    await asyncio.sleep(5)
    state.is_reading = False
    for task in list(tasks):
        task.cancel()
    await asyncio.sleep(0.2)
    write_record("final_read")
    await asyncio.gather(*(reader.read_remainder() for user in users for reader in user.readers))
    await asyncio.gather(*(probe_history(user, is_final=True) for user in users if user.has_history))
    await asyncio.gather(*(machine.record_status(is_final=True) for machine in machines))


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)  # the relays' volatile marks end with the run
subprocess.run("mount --make-shared $(stat --format=%m .)", shell=True, check=True)  # so that an unmount reaches the namespaces of replace_boot
random.seed(options.seed)
try:
    asyncio.run(record_run())
finally:
    record_file.close()
    os.makedirs(options.record_path + ".logs", exist_ok=True)
    for path in glob.glob("relay*.log"):
        shutil.copy(path, options.record_path + ".logs")
log("wrote", options.record_path)
