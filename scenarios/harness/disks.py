"""File systems on loop devices, whose writes and reads can be suspended, and whose blocks can be made unreadable."""
import contextlib, ctypes, fcntl, mmap, struct
from .messages import *

# An ext4 image in the work directory whose writes can be suspended with fsfreeze. Without support for that, the script is skipped.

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


# An ext4 file system whose blocks can be made unreadable until they are written again, as a disk's pending sectors are.
#
# The loop device's image is served through FUSE by a child process of the script.

BLOCK_SIZE, BLOCK_COUNT = 4096, 1 << 18
FIBMAP = 1
GETATTR, OPEN, READ, WRITE, STATFS, RELEASE, FSYNC, FLUSH, INIT = 3, 14, 15, 16, 17, 18, 20, 25, 26
FORGET, INTERRUPT, BATCH_FORGET = 2, 36, 42
bad_blocks = mmap.mmap(-1, BLOCK_COUNT)  # one flag for each block, shared with the child


def serve_image(device, image):
    while True:
        request = os.read(device, 1 << 21)
        _, opcode, request_id = struct.unpack_from("IIQ", request)
        body, error, reply = request[40:], 0, b""
        if opcode in (FORGET, INTERRUPT, BATCH_FORGET):
            continue
        if opcode == INIT:
            reply = struct.pack("IIIIHHI", 7, 22, 0, 1 << 5, 16, 12, 1 << 17)
        elif opcode == GETATTR:
            reply = struct.pack("QII6Q10I", 3600, 0, 0, 1, BLOCK_SIZE * BLOCK_COUNT, 0, 0, 0, 0, 0, 0, 0, 0o100600, 1, 0, 0, 0, BLOCK_SIZE, 0)
        elif opcode == OPEN:
            reply = struct.pack("QII", 0, 1, 0)  # FOPEN_DIRECT_IO
        elif opcode in (READ, WRITE):
            _, offset, size = struct.unpack_from("QQI", body)
            first, end = offset // BLOCK_SIZE, -(-(offset + size) // BLOCK_SIZE)
            if opcode == WRITE:
                bad_blocks[first:end] = bytes(end - first)
                reply = struct.pack("II", os.pwrite(image, body[40:40 + size], offset), 0)
            elif any(bad_blocks[first:end]):
                error = -5
            else:
                reply = os.pread(image, size, offset)
        elif opcode == STATFS:
            reply = bytes(80)
        elif opcode not in (RELEASE, FSYNC, FLUSH):
            error = -38
        os.write(device, struct.pack("IiQ", 16 + len(reply), error, request_id) + reply)


def mount_faulty_disk(path):
    """Must precede the start of any thread. Skips the script on a machine without FUSE or loop devices."""
    try:
        mount_fuse_image(path)
    except (OSError, subprocess.CalledProcessError) as error:
        log("skipped: cannot mount a loop device over FUSE:", error)
        sys.exit(77)


def mount_fuse_image(path):
    os.mkdir(path)
    subprocess.run(["mkfs.ext4", "-q", "-b", str(BLOCK_SIZE), "-E", "lazy_itable_init=0", "disk.image", str(BLOCK_COUNT)], check=True, stdout=subprocess.DEVNULL)
    write_file("disk.device", "")
    device = os.open("/dev/fuse", os.O_RDWR)
    options = f"fd={device},rootmode=100000,user_id=0,group_id=0,allow_other"
    if ctypes.CDLL(None, use_errno=True).mount(b"disk", b"disk.device", b"fuse", 0, options.encode()) != 0:
        raise OSError(ctypes.get_errno(), "mount failed")
    mount_points.append(os.path.abspath("disk.device"))
    server_id = os.fork()
    if server_id == 0:
        try:
            ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
            serve_image(device, os.open("disk.image", os.O_RDWR))
        finally:
            os._exit(0)
    os.close(device)
    subprocess.run(["mount", "-o", "loop", "disk.device", path], check=True)
    mount_points.insert(0, os.path.abspath(path))


def break_block(path, offset):
    """Makes the block of path at offset unreadable, unless IS_CONTROL, and drops the file from the page cache."""
    with open(path, "rb") as file:
        os.fsync(file.fileno())
        block, = struct.unpack("i", fcntl.ioctl(file, FIBMAP, struct.pack("i", offset // BLOCK_SIZE)))
        require(block > 0, f"{path} has no block at offset {offset}")
        bad_blocks[block] = not IS_CONTROL
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    return block
