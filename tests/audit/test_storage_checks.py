"""The checks of files and windows can fail: each test doctors the record of a real run, and wants one check to object."""

import pickle
import unittest
from array import array
from collections.abc import Callable

import checks
import script_checks
import storage_checks
from audit import BUILD, record
from history import Call
from scenarios import Scenario
from storage_checks import CELLS, FILE_IN_USE, MIXED, NO_SPACE, StorageHistory
from team_checks import PROC_FAILED

# A disk fills and a rank is killed; a rank is killed in a window.
FILE_SEED, WINDOW_SEED = 13011, 13009


class DoctoredStorage(unittest.TestCase):
    genuine: dict[int, bytes] = {}

    @classmethod
    def setUpClass(cls) -> None:
        for seed in FILE_SEED, WINDOW_SEED:
            scenario, directory = Scenario(seed), BUILD / "audit" / f"doctored-{seed}"
            record(scenario, directory)
            cls.genuine[seed] = pickle.dumps(StorageHistory(scenario, directory))

    def history(self, seed: int) -> StorageHistory:
        return pickle.loads(self.genuine[seed])

    def both(self) -> list[StorageHistory]:
        return list(map(self.history, self.genuine))

    def objects(self, history: StorageHistory, check: Callable) -> None:
        self.assertIn(check, storage_checks.CHECKS)
        self.assertTrue(list(check(history)))

    def full_write(self, history: StorageHistory) -> Call:
        """A collective write that failed for want of room, and that no fault came near."""
        writes = (call for call in history.calls("write") if call.error == NO_SPACE and call.sequence is not None)
        return next(call for call in writes if not history.is_hit(call))

    def fresh_read(self, history: StorageHistory) -> Call:
        """A read that found some of what its own step had written."""
        return next(call for call in checks.successes(history.calls("read")) if call.stamp in call.result)

    def failure(self, history: StorageHistory) -> Call:
        """A survivor's call on a file or window that the kill made fail."""
        return next(call for call in history.work() if call.error == PROC_FAILED)

    def test_the_genuine_records_pass(self) -> None:
        for history in self.both():
            self.assertEqual(checks.violations(history, storage_checks.CHECKS), {})

    def test_a_read_that_is_stale_or_mixed_or_from_the_future(self) -> None:
        for wrong in 0, MIXED, 1 << 20:
            for history in self.both():
                read = self.fresh_read(history)
                read.result[read.result.index(read.stamp)] = wrong
                # No later write may excuse it.
                for write in (call for call in history.calls("write") if call.store == read.store and call.stamp >= read.stamp):
                    write.error, write.cells = 0, write.cells * (write.stamp == read.stamp)
                self.objects(history, storage_checks.reads_find_the_last_write)

    def test_a_hole_that_is_overwritten(self) -> None:
        history = self.history(FILE_SEED)
        read = self.fresh_read(history)
        for write in (call for call in history.calls("write") if call.stamp == read.stamp):
            write.cells = [cell for cell in write.cells if cell != read.cells[read.result.index(read.stamp)]]
        self.objects(history, storage_checks.reads_find_the_last_write)

    def test_a_file_that_changes_after_it_was_closed(self) -> None:
        history = self.history(FILE_SEED)
        history.last_reads[0].result[0] = 1 << 20
        self.objects(history, storage_checks.reads_find_the_last_write)

    def test_one_word_of_a_file_that_is_lost_or_misplaced(self) -> None:
        for wrong in 0, 7 << 32 | 2:
            words = array("Q", (7 << 32 | place for place in range(4 * CELLS)))
            words[3] = wrong
            self.assertEqual(storage_checks.stamps_in(words.tobytes(), 2), [7, MIXED] + [7] * (CELLS - 2))

    def test_writes_that_are_cut_short_in_silence(self) -> None:
        history = self.history(FILE_SEED)
        for call in (call for call in history.calls() if call.error == NO_SPACE):
            call.error = 0 if call.call == "write" else PROC_FAILED
        self.objects(history, storage_checks.reads_find_the_last_write)
        self.objects(history, storage_checks.the_trouble_was_met)

    def test_a_full_disk_that_one_rank_does_not_hear_of(self) -> None:
        history = self.history(FILE_SEED)
        self.full_write(history).error = 0
        self.objects(history, storage_checks.verdicts_are_shared)

    def test_a_member_that_is_not_waited_for(self) -> None:
        for history in self.both():
            checks.successes(history.calls("sync", "fence"))[0].entry_s += 100
            self.objects(history, storage_checks.verdicts_are_shared)

    def test_errors_with_no_cause(self) -> None:
        for error in NO_SPACE, FILE_IN_USE, PROC_FAILED:
            history = self.history(WINDOW_SEED)
            history.groups[max(history.views)].named("write")[0].error = error
            self.objects(history, storage_checks.errors_have_a_cause)

    def test_a_full_disk_without_its_file_or_its_cause(self) -> None:
        for words in "/disk/", "No space":
            history = self.history(FILE_SEED)
            write = self.full_write(history)
            write.text = write.text.replace(words, "")
            self.objects(history, storage_checks.errors_name_their_cause)

    def test_a_failure_that_blames_another_node(self) -> None:
        for history in self.both():
            self.failure(history).text = "rank 99 on node node99 has crashed"
            self.objects(history, storage_checks.errors_name_their_cause)

    def test_an_error_that_comes_late(self) -> None:
        for history in self.both():
            self.failure(history).exit_s += 11
            self.objects(history, storage_checks.calls_end_in_time)

    def test_a_write_by_a_rank_that_was_left_out(self) -> None:
        history = self.history(FILE_SEED)
        late = Call(call="write", process=min(history.hit("kill")), cells=[0], error=0, entry_s=history.ending["at_s"])
        history.groups[0].calls.append(late)
        self.objects(history, storage_checks.the_left_out_write_nothing)

    def test_a_ticket_that_is_skipped_or_given_twice(self) -> None:
        for step in -1, 100:
            history = self.history(WINDOW_SEED)
            next(call for call in history.groups[max(history.views)].named("ticket") if call.result == 1).result += step
            self.objects(history, storage_checks.tickets_count_up)

    def test_a_hang(self) -> None:
        history = self.history(WINDOW_SEED)
        history.ending["hung"] = True
        self.objects(history, script_checks.scripts_end)


if __name__ == "__main__":
    unittest.main()
