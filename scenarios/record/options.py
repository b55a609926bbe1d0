"""The command line of load.py. It is parsed before the harness changes the working directory."""
import argparse, os

RELAY_FAULTS = "kill,kill,term,reboot,power,pause,pause,isolate,partition,stall,wipe,rollback,rollback,clock,loss,epoch,move,move,rotate,rebalance,block,rename,rename,fill,fill,starve,freeze,policy,suspend"
GROUP_FAULTS = ",".join("group_" + name for name in "kill,kill,term,reboot,power,power,pause,pause,isolate,cut,cut,wipe,rollback,rollback,drain,replace,resize,outage,elections,fill,starve,freeze".split(",")) \
    + ",epoch,move,block,rename,rename,policy,suspend"

parser = argparse.ArgumentParser(description="Drives real relays with client traffic and faults, and writes every request, reply and event as JSON lines for check.py.")
parser.add_argument("program_directory")
parser.add_argument("record_path", type=os.path.abspath, help="the relays' logs are copied to RECORD_PATH.logs")
parser.add_argument("--seed", type=int, default=1, help="it fixes the accounts and pairs, but not the timing")
parser.add_argument("--relays", type=int, default=12)
parser.add_argument("--groups", type=int, default=0, help="how many of the relays are groups")
parser.add_argument("--group-size", type=int, default=3)
parser.add_argument("--group-shards", type=int, default=4)
parser.add_argument("--group-voters", type=int, default=3, help="of each shard")
parser.add_argument("--accounts", type=int, default=80)
parser.add_argument("--idle-accounts", type=int, default=0, help="further accounts of the first relay; with over 256 in a shard, its links can become dormant")
parser.add_argument("--pairs", type=int, default=160)
parser.add_argument("--rate", type=float, default=120, help="messages per second without faults")
parser.add_argument("--duration", type=float, default=240, help="seconds of load")
parser.add_argument("--round-trip", default="80ms")
parser.add_argument("--message-timeout", type=int, default=40, help="delivery.message_timeout in seconds")
parser.add_argument("--fault-interval", type=float, default=2, help="mean seconds between two faults")
parser.add_argument("--max-outage", type=float, default=45, help="seconds")
parser.add_argument("--faults", help=f"default: {RELAY_FAULTS}; with --groups: {GROUP_FAULTS}. A run with groups can also name adopt.")
options = parser.parse_args()
if options.faults is None:
    options.faults = GROUP_FAULTS if options.groups else RELAY_FAULTS
