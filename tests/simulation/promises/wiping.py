"""What must hold when a disk says that it may be wiped, and after it has been."""

from bondchain.protocol.files import DRAINED
from bondchain.schemas.shards import content_of
from tests.simulation.harness.trace import short
from tests.simulation.harness.world import require


def confirmed_files(cluster):
    return [name for saved in cluster.observer.ledger.saved.values() for name in saved.copies]


def check_drained_disk(cluster, machine):
    """It has just been given the file DRAINED. A copy that a fault has destroyed may have gone only now."""
    others = [each.volume for each in cluster.machines.values() if each is not machine and not each.guest]
    for name in filter(machine.volume.holds, confirmed_files(cluster)):
        copy_count = sum(
            content_of(name) in each.destroyed or (each.holds(name) and not each.holds(DRAINED))
            for each in others
        )
        is_safe = copy_count >= cluster.shape.copy_count
        require(is_safe, "drained disks are not needed", f"{short(name)} is on {copy_count} other disks")


def check_no_file_is_lost(cluster, forfeited):
    """For stories in which no fault harms a disk. `forfeited` has the contents that went without leave."""
    disks = [each.volume for each in cluster.machines.values() if not each.guest]
    for name in confirmed_files(cluster):
        is_kept = content_of(name) in forfeited or any(each.holds(name) for each in disks)
        require(is_kept, "wiping loses nothing", f"{short(name)} is on no disk")
