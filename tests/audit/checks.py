"""Holds a history against the promises. Each check yields its violations; README.md says which promise is whose."""

import functools
import math
import operator
import re
from collections import defaultdict
from collections.abc import Iterator

import reference
import wide_reference
from history import Call, Fault, History

ERROR_LIMIT_S = 10
RECOVERY_LIMIT_S = 30
CRASH_LIMIT_S = 1
REFUSAL_LIMIT_S = 1
# The launcher notes a fault's time after applying it, and can be descheduled in between.
STAMP_LAG_S = 0.5
KILLED_STATUS = 128 + 9
UNFINALIZED_STATUS = 1
BLAMED = re.compile(r"(?:shoal:|failed later; first,) rank (\d+) on \S+ (?:exited with|was killed)")
NO_QUORUM = "too few nodes answered for a quorum"
REPAIRED_FRAMES = 5
# "A pause of a second or two only delays the answer."
HARMLESS_PAUSE_S = 2
LETTERS = 5  # As in workload/post.h.
SEEDED = ("barrier", "broadcast", "reduce", "allreduce", "allgather", "alltoall")
MISMATCHES = ("collective", "root", "operation", "type", "count")
REMOVALS = ("kill", "pause", "cut", "exit", "finalize", "free")
# Only the two ends of a pair know its count.
PAIRWISE = ("gatherv", "scatterv", "alltoallv", "alltoallw", "neighbor_alltoallv", "neighbor_alltoallw")
# These are made by some of a group's members, or across two groups.
PARTIAL = ("create_group", "intercomm_create")
NODE = r"[\w./-]*\w"
NAMED = re.compile(rf"rank (\d+)(?: \(process \d+\))? on node ({NODE})")
FULLY_NAMED = re.compile(rf"rank (\d+)(?: \(process (\d+)\))? on node ({NODE})")


def successes(calls):
    return [call for call in calls if call.succeeded]


def signature(call):
    counts = call.skew if call.call not in PAIRWISE else 0
    return counts, *(getattr(call, name, None) for name in ("call", "count", "root", "op", "integers", "seed"))


def exact_results(history):
    for group in history.groups.values():
        for calls in group.collectives():
            for call in successes(calls):
                if call.pattern is not None:
                    if int(call.result, 16) != wide_reference.collective(call):
                        yield f"wrong result: {call}"
                elif call.call in SEEDED and int(call.result, 16) != reference.collective(call, group.size):
                    yield f"wrong result: {call}"
                if call.call == "vote" and call.result != max(getattr(each, "value", 0) for each in calls):
                    yield f"wrong maximum: {call}"
    for process in history.processes.values():
        if any(not end["rounding_kept"] for end in process.events["end"]):
            yield f"process {process.number} lost its rounding mode"


def all_entered(history):
    for group in history.groups.values():
        for calls in group.collectives():
            in_order = sorted(successes(calls), key=lambda call: call.exit_s)
            for call in in_order if calls[0].sources else in_order[:1]:
                awaited = {rank for rank, _ in call.sources if rank >= 0} if call.sources else set(range(group.size))
                absent = awaited - {each.rank for each in calls if each.entry_s <= call.exit_s}
                if absent:
                    yield f"success before ranks {sorted(absent)} entered: {call}"


def mismatches_fail(history):
    for group in history.groups.values():
        for calls in group.collectives():
            if successes(calls) and len(set(map(signature, calls))) > 1:
                yield f"success though the calls differ: {successes(calls)[0]}"
    if history.hit(*MISMATCHES):
        for call in first_errors(history.groups[0]):
            if "MPIX_ERR_REVOKED" not in call.text and call.text.count(" called ") < 2:
                yield f"the error does not spell out two calls: {call}"


def wrong_lengths_fail(history):
    """The receiver gets an error that names both nodes. `refusal` and `all_entered` then hold that the group is closed."""
    for group in history.groups.values():
        for call in (call for call in group.named(*PAIRWISE) if call.skew):
            senders = [sender for sender, _ in wide_reference.origins(call)]
            sender = senders[0 if call.sources else (call.rank + 1) % len(senders)]
            nodes = {history.processes[group.members[rank]].node for rank in (sender, call.rank)}
            if not call.error or not call.sources and not nodes <= set(re.findall(NODE, call.text)):
                yield f"no error that names {sorted(nodes)} for a block of the wrong length: {call}"


def postings(calls):
    """Each five letters among one rank's calls. post.h then cancels in turn those that the last one's seed picks."""
    for letters in zip(*(calls[first:] for first in range(LETTERS))):
        if all(letter.call in ("send", "cancelled send") for letter in letters):
            if all(b.seed == reference.mix(a.seed + a.rank) for a, b in zip(letters, letters[1:])):
                yield letters


def unsettled(letters, ends_the_record):
    """Those whose cancellation may have taken effect unrecorded, since the sender's record ends there.

    Each success is recorded before the next attempt, and the last attempt is followed by a receive.
    """
    settled = max((index + 1 for index, call in enumerate(letters) if call.call == "cancelled send"), default=0)
    picked = [letters[index] for index in range(settled, LETTERS - 1) if not letters[-1].seed >> (16 + index) & 1]
    return picked if ends_the_record and all(letter.error is None for letter in letters) else []


def cancellations_in_doubt(group, pair):
    """The letters of which one may be missing. Not so one that was overtaken before its cancellation could begin."""
    calls = [call for call in group.calls if call.rank == pair[0]]
    sent = [call for call in calls if call.call == "send" and call.peer == pair[1]]
    received = [call for call in successes(group.named("receive")) if (call.peer, call.rank) == pair]
    for letters in postings(calls):
        began_s = max(letters[-1].entry_s, *(letter.cancelled_s for letter in letters))
        awaited = sent[sum(call.exit_s < began_s for call in received) :]
        yield from (letter for letter in unsettled(letters, letters[-1] is calls[-1]) if letter in awaited)


def first_misdelivery(sends, receives, pair):
    # A receive that failed may or may not have used up a message, but what is delivered must be a prefix.
    for index, call in enumerate(successes(receives)):
        send = sends[index] if index < len(sends) else None
        if not send or int(call.result, 16) != reference.blocks(send.seed, send.count, [pair]):
            return f"not message {index} of its sender: {call}, for {send}"
    return None


def overtaken_before_cancelling(group):
    """Letters that are recorded as cancelled, though a later one had arrived before their cancellation could begin."""
    arrived_s = {(call.peer, call.rank, int(call.result, 16)): call.exit_s for call in successes(group.named("receive"))}

    def arrival_s(letter):
        pair = letter.rank, letter.peer
        return arrived_s.get((*pair, reference.blocks(letter.seed, letter.count, [pair])), math.inf)

    for rank in {call.rank for call in group.named("cancelled send")}:
        for letters in postings([call for call in group.calls if call.rank == rank]):
            for index, letter in enumerate(letters):
                began_s = max([letters[-1].entry_s, *(earlier.cancelled_s for earlier in letters[:index])])
                if letter.call == "cancelled send" and any(arrival_s(later) < began_s for later in letters[index + 1 :]):
                    yield letter


def messages_in_order(history):
    for group in history.groups.values():
        if group.named("cancelled send"):
            yield from (f"overtaken before it was cancelled: {letter}" for letter in overtaken_before_cancelling(group))
        sent, received = defaultdict(list), defaultdict(list)
        for call in group.named("send"):
            sent[call.rank, call.peer].append(call)
        for call in group.named("receive"):
            received[call.peer, call.rank].append(call)
        for pair, receives in received.items():
            if violation := first_misdelivery(sent[pair], receives, pair):
                doubted = cancellations_in_doubt(group, pair)
                without_one = ([send for send in sent[pair] if send is not letter] for letter in doubted)
                if all(first_misdelivery(sends, receives, pair) for sends in without_one):
                    yield violation


def first_errors(group):
    first: dict[int, Call] = {}
    for call in sorted((call for call in group.calls if call.error), key=lambda call: call.exit_s):
        first.setdefault(call.process, call)
    return list(first.values())


def waits(history):
    """(seconds, call) for each survivor's collective, or message to or from a victim, that a fault could affect."""
    stopped = history.hit("kill", "pause", "exit")
    for group in history.groups.values():
        faults, members = history.faults_of(group), group.members
        for call in group.calls:
            if call.call in ("send", "receive"):
                causes = [f for f in faults if f.kind in REMOVALS and members.get(call.peer) in f.victims]
                # Two ranks behind the same cut still hear each other, and such a wait has no deadline.
                causes = [f for f in causes if call.process not in f.victims]
            else:
                causes = faults if call.sequence is not None or call.call in PARTIAL else []
            # Damage that was repaired, or silence that had ended, leaves a call free to wait for one who computes.
            causes = [f for f in causes if call.error or f.kind != "corrupt" and f.until_s > call.entry_s]
            if causes and call.error is not None and call.process not in stopped:
                yield call.exit_s - max(call.entry_s, causes[0].at_s), call


def slowest_error_s(history):
    return max((wait_s for wait_s, call in waits(history) if call.error), default=0)


def errors_in_time(history):
    for wait_s, call in waits(history):
        if wait_s > ERROR_LIMIT_S:
            yield f"waited {wait_s:.2f} s: {call}"


def slowest_crash_s(history):
    """From the first kill to the last survivor's first error, whatever it was doing in between."""
    kills = history.faults_of(history.groups[0])
    if not (history.scenario.plain_crash and kills):
        return 0
    errors = [call for call in first_errors(history.groups[0]) if call.process not in history.hit("kill")]
    return max((call.exit_s - kills[0].at_s for call in errors), default=0)


def crashes_are_quick(history):
    if slowest_crash_s(history) >= CRASH_LIMIT_S:
        yield f"a crash took {slowest_crash_s(history):.2f} s to reach {first_errors(history.groups[0])[-1]}"


def came_before(fault, call):
    """A rank records a free, or a fault of its own, before it makes it. Those stamps do not lag."""
    return fault.at_s - (0 if fault.kind == "free" or fault.is_own else STAMP_LAG_S) <= call.exit_s


def has_lasted(fault: Fault, at_s: float) -> bool:
    """Whether a silence had been too long by then to be harmless."""
    return min(at_s, fault.until_s) - fault.at_s + STAMP_LAG_S >= HARMLESS_PAUSE_S


def excuses(fault, call, group):
    """A pause does so only once it has lasted. A silence does not for a group that was made long after its end."""
    if fault.kind == "pause" and not has_lasted(fault, call.exit_s):
        return False
    return came_before(fault, call) and group.made_s < fault.until_s + ERROR_LIMIT_S


def no_false_alarm(history):
    for group in history.groups.values():
        faults = history.faults_of(group)
        for call in first_errors(group):
            left_out = history.processes[call.process].outcome == "left out" and not history.scenario.majority
            if not left_out and not any(excuses(fault, call, group) for fault in faults):
                yield f"an error in a group that no fault had hit: {call}"


def damage_is_repaired(history):
    """A few damaged frames excuse no error. More in a row might outlast the repair, and `no_false_alarm` judges those."""
    for group in history.groups.values():
        faults = history.faults_of(group)
        for call in first_errors(group):
            causes = [fault for fault in faults if came_before(fault, call)]
            if causes and all(0 < fault.frames <= REPAIRED_FRAMES for fault in causes):
                yield f"an error for a few damaged frames: {call}"


def repairs_in_time(history):
    """A reset or a stuck flow may not be an error, and no more may it hold a call up for longer than an error could."""
    settings = history.scenario.settings
    if {hardship.kind for hardship in history.hardships} & {"weather", "slow"} or "computers" in settings or history.faults:
        return
    for call in (call for group in history.groups.values() for call in successes(group.calls)):
        since_s = [hardship.at_s for hardship in history.hardships if hardship.at_s < call.exit_s]
        if since_s and call.exit_s - max(call.entry_s, *since_s) > ERROR_LIMIT_S:
            yield f"a repair took {call.exit_s - max(call.entry_s, *since_s):.2f} s: {call}"


def names_a_culprit_in_a_half(history, call):
    """MPI_Intercomm_create is also a call of the two halves. For a fault in one, rank, process and node must all fit."""
    halves = [group for group in history.groups.values() if group.keys and group.name[::3] == ("half", call.group)]
    place = max(half.name[1] for half in halves if call.process in half.members.values())
    culprits = {
        (rank, process, history.processes[process].node)
        for half in halves
        for rank, process in half.members.items()
        if half.name[1] == place and any(process in f.victims and came_before(f, call) for f in history.faults_of(half))
    }
    return any((int(rank), int(process or rank), node) in culprits for rank, process, node in FULLY_NAMED.findall(call.text))


def culprit_named(history):
    for group in history.groups.values():
        faults, ranks = history.faults_of(group), {process: rank for rank, process in group.members.items()}
        for call in first_errors(group):
            # no_false_alarm excuses a rank that was left out, so an error before every fault is judged here too.
            earlier = [fault for fault in faults if came_before(fault, call)] or faults
            victims = {victim for fault in earlier for victim in fault.victims}
            culprits = {(ranks.get(v), history.processes[v].node) for v in victims}
            # The rank of one that died before it recorded this group is not known here.
            nodes = {history.processes[v].node for v in victims if v not in ranks}
            named = {(int(rank), node) for rank, node in NAMED.findall(call.text)}
            if not victims or call.process in victims:
                continue
            # Counts of pairs are compared node by node, so for those the documents promise the node and no rank.
            nodes |= {history.processes[v].node for fault in earlier if fault.kind == "pair" for v in fault.victims}
            is_named = named & culprits or nodes & {node for _, node in named}
            is_named = is_named or call.call == "intercomm_create" and names_a_culprit_in_a_half(history, call)
            if not is_named or not call.text.startswith("MPI"):
                yield f"the error does not name its call and one of processes {sorted(victims)}: {call}"


def refusal(history):
    for group in history.groups.values():
        collectives = [call for call in group.calls if call.sequence is not None]
        failed_s: dict[int, float] = {}
        for call in collectives:
            if call.error:
                failed_s[call.process] = min(call.exit_s, failed_s.get(call.process, call.exit_s))
        for call in collectives:
            if call.error is None or call.entry_s < failed_s.get(call.process, float("inf")):
                continue
            slow = call.exit_s - call.entry_s > REFUSAL_LIMIT_S and call.process not in history.hit("pause")
            if call.succeeded or slow:
                yield f"not refused at once: {call}"


def buffers_untouched(history):
    for process in history.processes.values():
        for event in process.events["touched"]:
            yield f"a buffer was written after {process.calls[event['id']]}"


def gaps_untouched(history):
    for process in history.processes.values():
        for event in process.events["spilled"]:
            yield f"a write outside the datatype or the blocks of {process.calls[event['id']]}"


def operations_run_in_calls(history):
    for process in history.processes.values():
        if process.events["stray"]:
            yield f"process {process.number} had its operation run on a thread of the library's"


def derived_ranks(history):
    made = defaultdict(list)
    for group in (group for group in history.groups.values() if group.keys):
        kind, place, _, parent = group.name
        made[kind, place, parent].append(group)
        keys = [key for _, key in sorted(group.keys.items())]
        if keys != sorted(keys):
            yield f"group {group.name} is ranked {group.keys}"
    for (_, _, parent), groups in made.items():
        if sum(len(group.claims) for group in groups) == history.groups[parent].size:
            yield from (f"group {g.name} has other members than {g.claims}" for g in groups if len(g.claims) != g.size)


def same_group(history):
    for group in history.groups.values():
        if len({size for _, _, size in group.claims}) > 1 or len(group.members) < len(group.claims):
            yield f"group {group.name} is not one group; (process, rank, size) are {sorted(group.claims)}"
        for call in successes(group.named("roll")):
            if dict(enumerate(process for process, _ in call.result)) != group.members:
                yield f"the members are {group.members}, but {call}"


def ranks_kept(history):
    for name, old in history.groups.items():
        new = history.groups.get(name + 1) if isinstance(name, int) else None
        if not new:
            continue
        was = {process: rank for rank, process in old.members.items()}
        kept = [(rank, was[process]) for rank, process in sorted(new.members.items()) if process in was]
        made_by = {call.call for call in successes(old.named("shrink", "rebuild"))}
        if made_by == {"rebuild"}:
            is_right = new.size == old.size and all(now == before for now, before in kept)
        else:
            is_right = made_by == {"shrink"} and kept == sorted(kept, key=lambda ranks: ranks[1])
        if not is_right:
            yield f"{made_by} turned {old.members} into {new.members}"


def agreement(history):
    for group in history.groups.values():
        calls = group.named("agree")
        went_on = {call.process for call in successes(group.named("shrink", "rebuild"))}
        decided = [call for call in calls if call.succeeded or call.process in went_on]
        if len({(call.error, call.result) for call in decided}) > 1:
            yield f"no agreement: {list({(call.error, call.result): call for call in decided}.values())}"
        for call in decided[:1]:
            of_all, of_decided = (functools.reduce(operator.and_, (c.value for c in cs)) for cs in (calls, decided))
            if call.result & ~of_decided or of_all & ~call.result:
                yield f"not the AND of the survivors' flags: {call}"
            if call.succeeded and len(group.members) == group.size > len(calls):
                yield f"success though a member was missing: {call}"


def recoveries(history):
    """(seconds, call) for each survivor's agree, shrink or rebuild, from the last entry or fault before it returned."""
    stopped, faults_s = history.hit("kill", "pause", "exit"), [fault.at_s for fault in history.faults + history.hardships]
    for group in history.groups.values():
        matched = defaultdict(list)
        for call in group.named("agree", "leg", "shrink", "rebuild"):
            matched[call.call, getattr(call, "round", None)].append(call)
        for calls in matched.values():
            starts_s = faults_s + [call.entry_s for call in calls]
            for call in (call for call in calls if call.process not in stopped):
                exit_s = min(call.exit_s, history.ending["at_s"])
                yield exit_s - max(call.entry_s, *(at_s for at_s in starts_s if at_s <= exit_s)), call


def slowest_recovery_s(history):
    return max((wait_s for wait_s, _ in recoveries(history)), default=0)


def recovery_is_bounded(history):
    for wait_s, call in recoveries(history):
        if wait_s > RECOVERY_LIMIT_S:
            yield f"waited {wait_s:.2f} s: {call}"


def forged_deaths_make_no_quorum(history):
    """Where no side has a majority and no death is confirmed, nobody may get a new group."""
    for group in history.groups.values() if history.scenario.outnumbered else []:
        for call in successes(group.named("shrink", "rebuild")):
            yield f"a minority went on: {call}"


def healthy_ranks_finish(history):
    scenario = history.scenario
    if scenario.settings.get("fatal") or not scenario.majority:
        return
    excused = set() if scenario.harmless else history.hit(*REMOVALS)
    for process in history.processes.values():
        is_member = process.number < scenario.ranks or process.events["joined"]
        if is_member and process.number not in excused and process.outcome != "finished":
            errors = [call for call in process.calls.values() if call.error]
            yield f"process {process.number} was healthy, but its outcome is {process.outcome}: {errors[-3:]}"


def outages_evict_nobody(history: History) -> Iterator[str]:
    for process in history.processes.values() if history.scenario.settings.get("patient") else []:
        if process.outcome != "finished":
            yield f"process {process.number} waited for the network, but its outcome is {process.outcome}"


def newcomers_fill_the_ranks(history: History) -> Iterator[str]:
    finishers = [process.number for process in history.processes.values() if process.outcome == "finished"]
    if history.scenario.settings.get("joins") and len(finishers) != history.scenario.ranks:
        yield f"processes {finishers} finished, in a job of {history.scenario.ranks} ranks"
    if history.ending.get("newcomer_status"):
        yield f"the launcher of a new node has status {history.ending['newcomer_status']}"


def failed_ranks_stay_out(history):
    for process in history.restarted:
        if process.events["joined"]:
            yield f"process {process.number} was restarted and got through MPI_Init"
    refused = [c for p in history.processes.values() for c in p.calls.values() if c.call == "shrink" and c.error]
    minority = {shrink.process for shrink in refused if NO_QUORUM in shrink.text}
    for shrink in refused:
        for call in successes(history.processes[shrink.process].calls.values()):
            # A rank without a quorum cannot know its fate, so groups that lie wholly on its side may carry on.
            is_aside = NO_QUORUM in shrink.text and set(history.groups[call.group].members.values()) <= minority
            if call.entry_s >= shrink.exit_s and not (is_aside and call.group != shrink.group):
                yield f"success after being left out: {call}"


def hit_at_the_end(history: History, kind: str) -> set[int]:
    """Those that reached MPI_Finalize, and were hit after the job's last agreement, so that nobody can have left them out."""
    calls = (call for group in history.groups.values() for call in group.named("agree", "shrink", "rebuild"))
    agreed_s = max((call.exit_s for call in successes(calls)), default=0)
    hit = {victim for fault in history.faults if fault.kind == kind and fault.at_s > agreed_s for victim in fault.victims}
    return {number for number in hit if history.processes[number].events["leave"] and not history.scenario.harmless}


def stranded(history: History) -> set[int]:
    return hit_at_the_end(history, "cut")


def killed_in_finalize(history: History) -> set[int]:
    """Nobody recovers from these deaths, which cost the rest of a rank's program. Only a launcher that sees one can tell."""
    hosts = history.ending.get("host_statuses")
    victims = (history.processes[number] for number in hit_at_the_end(history, "kill"))
    return {it.number for it in victims if not it.events["end"] and (hosts is None or it.node in hosts)}


def failed_finalizes(history) -> set[int]:
    """The processes whose errors from MPI_Finalize fail the job. Of a fault's victims only the stranded can."""
    errors = {number: end["error"] for number, process in history.processes.items() for end in process.events["end"]}
    failed = {number for number, error in errors.items() if error}
    return failed if all(errors.values()) else failed - (history.hit("kill", "pause", "cut") - stranded(history))


def finalize_fails_for_a_cause(history) -> Iterator[str]:
    """The status that is due follows MPI_Finalize, so an error of that must not excuse itself."""
    has_fault = history.faults and not history.scenario.harmless
    has_error = any(call.error for group in history.groups.values() for call in group.calls)
    failed = [number for number, process in history.processes.items() for end in process.events["end"] if end["error"]]
    if failed and not has_fault and not has_error:
        yield f"MPI_Finalize failed for {failed} in a job that had lost nothing"


def stranded_ranks_do_not_guess(history) -> Iterator[str]:
    """One may not succeed while another rank works. It may fail only if it had long been cut off, or some call had failed."""
    members = [process for process in history.processes.values() if process.events["leave"]]
    has_error = any(call.error for group in history.groups.values() for call in group.calls)
    for number in stranded(history):
        events = history.processes[number].events
        cuts = [fault for fault in history.faults if fault.kind == "cut" and number in fault.victims]
        lasting = [cut for cut in cuts if cut.until_s > events["leave"][0]["at_s"]]
        for end in events["end"]:
            was_cut_off = any(has_lasted(cut, end["at_s"]) for cut in lasting)
            working = [process.number for process in members if process.events["leave"][0]["at_s"] > end["at_s"]]
            if working and not end["error"]:
                yield f"MPI_Finalize succeeded for process {number} before {working} had reached it"
            if end["error"] and not was_cut_off and not has_error and cuts == history.faults:
                yield f"MPI_Finalize failed for process {number} after an outage that had cost nothing"


def due_status(history):
    """Losses are forgiven only if somebody goes on. Nobody can if the last member dies before any rebuild has succeeded."""
    if failed_finalizes(history):
        return UNFINALIZED_STATUS
    if killed_in_finalize(history):
        return KILLED_STATUS
    members = {process.number for process in history.processes.values() if process.events["joined"]}
    is_rebuilt = any(successes(group.named("rebuild")) for group in history.groups.values())
    return KILLED_STATUS if members and members <= history.hit("kill") and not is_rebuilt else 0


def status_of_the_reachable(history: History) -> int:
    """Word that the job has recovered cannot reach a machine that is still cut off, so that keeps its own ranks' status."""
    cut = {victim for fault in history.faults if fault.kind == "cut" and fault.until_s == math.inf for victim in fault.victims}
    unaware = {p.node for p in history.processes.values() if p.number in cut and any(end["error"] for end in p.events["end"])}
    statuses = history.ending.get("host_statuses", {"": history.ending["status"]})
    return next((it for host, it in statuses.items() if it and not (host in unaware and it == UNFINALIZED_STATUS)), 0)


def job_ends(history):
    ending = history.ending
    if ending["hung"]:
        pending = [c for p in history.processes.values() for c in p.calls.values() if c.error is None]
        yield f"a hang, with these calls open: {[(call.process, call.group, call.call) for call in pending]}"
    elif history.scenario.settings.get("fatal"):
        nodes = {history.processes[victim].node for victim in history.hit(*REMOVALS)}
        if ending["status"] == 0 or not nodes & {node for _, node in NAMED.findall(history.output)}:
            yield f"status {ending['status']} under the default handler, with: {history.output[-500:]}"
        if history.faults and ending["at_s"] - history.faults[0].at_s > ERROR_LIMIT_S:
            yield f"the job outlived its fault by {ending['at_s'] - history.faults[0].at_s:.2f} s"
    elif (
        due_status(history) not in (ending["status"], status_of_the_reachable(history))
        and "trap" not in history.scenario.settings
    ):
        yield f"status {ending['status']}, with: {history.output[-500:]}"
    elif history.hit("exit"):
        # Neither status 0 nor 1 says which process exited, so the launcher's lines must.
        blamed = {int(rank) for rank in BLAMED.findall(history.output)}
        if blamed != history.hit("exit"):
            yield f"the launcher says that {blamed} failed: {history.output[-500:]}"
        excused = history.hit("kill", "pause", "cut", "exit")
        for process in history.processes.values():
            if process.events["joined"] and not process.events["end"] and process.number not in excused:
                yield f"process {process.number} did not come out of MPI_Finalize"
    if ending.get("restarted_status") == 0 or ending.get("restarted_s", 0) > ERROR_LIMIT_S:
        yield f"a machine that was started again was not refused within seconds: {ending}"
    due_if_emptied = KILLED_STATUS if ending["status"] else 0
    if ending.get("emptied_status", due_if_emptied) != due_if_emptied:
        yield f"a machine whose ranks were all killed did not exit with {due_if_emptied}: {ending}"
    if ending["left"]:
        yield f"left behind: {ending['left']}"


CHECKS = [
    exact_results, all_entered, mismatches_fail, messages_in_order, errors_in_time, crashes_are_quick, no_false_alarm,
    culprit_named, refusal, buffers_untouched, same_group, ranks_kept, agreement, healthy_ranks_finish,
    failed_ranks_stay_out, job_ends, wrong_lengths_fail, gaps_untouched, operations_run_in_calls, derived_ranks,
    damage_is_repaired, repairs_in_time, recovery_is_bounded, forged_deaths_make_no_quorum, finalize_fails_for_a_cause,
    stranded_ranks_do_not_guess, outages_evict_nobody, newcomers_fill_the_ranks,
]  # fmt: skip


def violations(history, checks=CHECKS):
    """For each check that fails, its name and what it found."""
    return {check.__name__: found for check in checks if (found := list(check(history)))}
