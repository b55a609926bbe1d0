"""An ext4 image in the work directory whose writes can be suspended with fsfreeze. Without support for that, the script is skipped."""
from record_harness import *
import contextlib

# The child outlives a killed script, and thaws the file system when its stdin closes or after 8 minutes.
FREEZE_COMMAND = 'trap "" HUP INT TERM PIPE; fsfreeze --freeze "$0" || exit; echo frozen; read -t 480; fsfreeze --unfreeze "$0"'


def skip_trial(reason):
    log("SKIP:", reason)
    sys.exit(77)


def mount_ext4(path, image_path=None, size="1G"):
    image_path = image_path or f"{path}.image"
    os.mkdir(path)
    try:
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", image_path, size], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", image_path, path], check=True)
    except (OSError, subprocess.CalledProcessError) as error:
        skip_trial(error)
    mount_points.insert(0, os.path.abspath(path))


@contextlib.contextmanager
def freeze_disk(path):
    """Blocks writes to the image that mount_ext4 has mounted at path."""
    path = os.path.abspath(path)
    require(path in mount_points and os.path.ismount(path), f"{path} was not mounted by this script")
    child = subprocess.Popen(["bash", "-c", FREEZE_COMMAND, path], stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True)
    try:
        if not child.stdout.readline():
            skip_trial(f"fsfreeze failed for {path}")
        yield
    finally:
        child.stdin.close()
        child.wait()


def start_mesh_on_nested_disk(relay_count):
    """As start_mesh. The data of relay 3 is on a device whose image is in "backing", and its message_timeout is 20 s."""
    def prepare_relay(index):
        if index == 3:
            relay = Relay(index)
            relay.update_settings(data_dir=os.path.abspath("disk/data"), limits={"delivery": {"message_timeout": "20s"}})
            return relay

    mount_ext4("backing", size="2G")
    mount_ext4("disk", "backing/image")
    return start_mesh(relay_count, prepare_relay)


def displace_records_from_memory(sender, recipient):
    for _ in range(600):
        send_until_saved(sender, recipient, "x" * 16000)
    require(wait_until(lambda: sender.deliver_message(recipient) == "delivered", 90), "the probe was not delivered")


@contextlib.contextmanager
def stall_reads(account, evicts_pages=True):
    """Blocks every read and write of the device of start_mesh_on_nested_disk, unless IS_CONTROL. account is on its relay."""
    if evicts_pages:
        evict_page_cache()
    with contextlib.nullcontext() if IS_CONTROL else freeze_disk("backing"):
        account.relay.send_request("POST", account.path + "/messages", account.token, {"to": "user0", "body": "blocks the loop device"}, timeout=3)
        yield


def evict_page_cache():
    for entry in os.scandir("disk/data"):
        if entry.is_file():
            with contextlib.suppress(FileNotFoundError), open(entry) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
