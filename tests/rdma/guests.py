#!/usr/bin/env python3
"""Two emulated machines with soft-RoCE adapters: guests.py SCRIPT runs a shell script on both, and prints their consoles.

They boot Debian's kernel under QEMU, see this machine's files read-only, and have no network but a socket between the
two emulators. The script finds its machine's number, 0 or 1, in GUEST. Their addresses are 192.0.2.1 and 192.0.2.2.
"""

import os
import re
import shutil
import socket
import subprocess
import sys
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
KERNEL = REPOSITORY / "build/guest-kernel"
MODULES = ["virtio_pci", "virtio_net", "9pnet_virtio", "9p", "crc32_generic", "rdma_rxe", "rdma_ucm", "nf_tables"]
MEMORY_MIB, CORES = 4096, 4
# Only there to end a hang.
TIMEOUT_S = 900

INIT = """#!/busybox sh
/busybox --install -s /
export PATH=/
for module in /modules/*; do insmod "$module"; done
mount -t 9p -o trans=virtio,ro,cache=loose,msize=262144 files /files
mount -t proc proc /files/proc
mount -t sysfs sys /files/sys
mount -t devtmpfs dev /files/dev
mount -t tmpfs run /files/run
cp /script /files/run/script
hostname "guest$GUEST"
ip link set lo up
ip address add "192.0.2.$((GUEST + 1))/24" dev eth0
ip link set eth0 mtu 9000 up
ulimit -l unlimited
ulimit -n 16384
PATH=/usr/sbin:/usr/bin:/sbin:/bin /chroot /files /bin/sh -c 'rdma link add rxe0 type rxe netdev eth0 && sh /run/script'
poweroff -f
"""


def output_of(*command: str | Path, cwd: Path | None = None) -> str:
    environment = os.environ | {"PATH": os.environ["PATH"] + ":/usr/sbin:/sbin"}
    return subprocess.run(command, cwd=cwd, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout


def fetch_kernel() -> None:
    """Keeps the image, and the modules under names that sort in the order of loading. Nothing is installed."""
    package = re.findall(r"Depends: (linux-image-\S+)", output_of("apt-cache", "depends", "linux-image-amd64"))[0]
    version = package.removeprefix("linux-image-")
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        output_of("apt-get", "download", package, cwd=folder)
        output_of("dpkg-deb", "--extract", *folder.glob("*.deb"), folder)
        if not (folder / "lib").exists():
            (folder / "lib").symlink_to("usr/lib")
        output_of("depmod", "--basedir", folder, version)
        plan = output_of("modprobe", "--dirname", folder, "--set-version", version, "--show-depends", "--all", *MODULES)
        (KERNEL / "modules").mkdir(parents=True, exist_ok=True)
        for index, module in enumerate(dict.fromkeys(re.findall(r"insmod (\S+)", plan))):
            shutil.copy(module, KERNEL / f"modules/{index:02}-{Path(module).name}")
        shutil.copy(folder / f"boot/vmlinuz-{version}", KERNEL / "image")


def pack_initramfs(folder: Path, script: str) -> Path:
    root, archive = folder / "root", folder / "initramfs"
    shutil.copytree(KERNEL / "modules", root / "modules")
    shutil.copy("/bin/busybox", root)
    (root / "files").mkdir()
    (root / "script").write_text(f"cd '{REPOSITORY}'\n{script}")
    (root / "init").write_text(INIT)
    (root / "init").chmod(0o755)
    output_of("sh", "-c", f"find . | busybox cpio -o -H newc > '{archive}' 2> /dev/null", cwd=root)
    return archive


def boot(guest: int, initramfs: Path, cable: socket.socket, console: Path) -> subprocess.Popen[bytes]:
    options = {
        "-accel": "tcg",
        "-cpu": "max",
        "-smp": CORES,
        "-m": MEMORY_MIB,
        "-display": "none",
        "-serial": f"file:{console}",
        "-kernel": KERNEL / "image",
        "-initrd": initramfs,
        "-append": f"console=ttyS0 loglevel=1 panic=-1 mitigations=off GUEST={guest}",
        "-virtfs": "local,path=/,mount_tag=files,readonly=on,security_model=none,multidevs=remap",
        "-netdev": f"socket,id=cable,fd={cable.fileno()}",
        "-device": f"virtio-net-pci,netdev=cable,mac=02:00:00:00:00:0{guest + 1},host_mtu=9000,romfile=",
    }
    words = [str(word) for option in options.items() for word in option]
    command = ["timeout", str(TIMEOUT_S), "qemu-system-x86_64", "-nodefaults", "-no-reboot", *words]
    return subprocess.Popen(command, stdin=subprocess.DEVNULL, pass_fds=[cable.fileno()])


def run(script: str) -> list[str]:
    """Returns what each guest has printed."""
    if not (KERNEL / "image").exists():
        fetch_kernel()
    with tempfile.TemporaryDirectory(prefix="guests-") as name:
        initramfs, ends = pack_initramfs(Path(name), script), socket.socketpair()
        consoles = [Path(name) / f"console{guest}" for guest in (0, 1)]
        with ends[0], ends[1]:
            emulators = [boot(guest, initramfs, ends[guest], consoles[guest]) for guest in (0, 1)]
        for emulator in emulators:
            emulator.wait()
        return [console.read_text(errors="replace") for console in consoles]


if __name__ == "__main__":
    print(*run(Path(sys.argv[1]).read_text()), sep="\n")
