"""A fleet with a register: its people, their keys, and what they ask for."""

import itertools

TURBINES_A_NODE, UNUSED_TURBINES, STORY_TURBINES = 2, 3000, 200
TECHNICIANS = [f"tech{letter}" for letter in "abcdef"]
SUPERVISORS = [f"super{letter}" for letter in "abc"]
CONTROLLERS = [f"control{letter}" for letter in "abc"]
ROLES = {"technician": TECHNICIANS, "supervisor": SUPERVISORS, "controller": CONTROLLERS}


def is_unused(turbine):
    """No client has asked for it before, so no disk can speak against it."""
    return (turbine or "").startswith("U")


def story_turbine(number):
    """The load leaves these alone. They belong to the first platform."""
    return f"W{number % STORY_TURBINES}"


def story_crew(number):
    return f"K{number % STORY_TURBINES}"


def is_for_a_story(turbine):
    return turbine.startswith("W")


class People:
    def __init__(self, folder, count, platforms, groups):
        """Writes a register for that many nodes into the folder."""
        self.turbines = [f"T{number}" for number in range(TURBINES_A_NODE * count)]
        self.crews = [f"C{number}" for number in range(count)]
        unused = [f"U{number}" for number in range(UNUSED_TURBINES)]
        self.unused = itertools.cycle(unused)
        self.keys = {}
        self.platforms = {name: f"p{number // 2 % platforms + 1:03}" for number, name in enumerate(self.turbines)}
        turbines = self.turbines + unused + [story_turbine(number) for number in range(STORY_TURBINES)]
        crews = self.crews + [story_crew(number) for number in range(STORY_TURBINES)]
        rows = {
            "turbines": ["name,latitude,longitude,platform,groups"] + [self.row(name, groups) for name in turbines],
            "crews": ["name,vessel"] + [f"{name},v001" for name in crews],
            "people": ["name,full_name,role,crew,key"]
            + [f"{name},{name},{role},," for role, names in ROLES.items() for name in names],
        }
        folder.mkdir()
        for name, lines in rows.items():
            (folder / f"{name}.csv").write_text("\n".join(lines) + "\n")

    def row(self, turbine, groups):
        named = ";".join(name for name, parts in groups.items() if turbine in parts)
        return f"{turbine},54.3,6.2,{self.platforms.get(turbine, 'p001')},{named}"

    def take_keys(self, folder):
        # Only a run with a register needs this package.
        from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

        for path in folder.glob("*.key"):
            self.keys[path.stem] = Ed25519PrivateKey.from_private_bytes(bytes.fromhex(path.read_text()))

    def sign(self, person, draft):
        return self.keys[person].sign(b"tidewatch\7" + bytes.fromhex(draft["fleet"] + draft["id"])).hex()

    def propose(self, node, request):
        """Drafts it, and has those that it is `by` sign. The record also gets the outcome as one proposal."""
        request.setdefault("by", SUPERVISORS[:1])
        asked = {field: value for field, value in request.items() if field != "by"}
        first = call = node.call("POST", "/v1/drafts", body=asked, headers={"Idempotency-Key": request["reason"]})
        for person in request["by"]:
            if call.status in (200, 201) and not (draft := call.answer)["decision"]:
                signing = {"person": person, "signature": self.sign(person, draft)}
                call = node.call("POST", f"/v1/drafts/{draft['id']}/signatures", body=signing)
        status, answer = call.status, call.answer
        if status in (200, 201):
            saved = answer["decision"]
            status, answer = (202, {"id": saved, "status": "pending"}) if saved else (409, {"code": "unsigned"})
        fields = dict(method="POST", path="/v1/decisions", query={}, body=request, status=status, answer=answer)
        return node.record.note_as_proposal(call, node=node.name, sent=first.sent, **fields)

    def request(self, live, chance, moment):
        """All who share a moment go for one turbine, so that locks race with clears, releases and overrides."""
        anyone, boss = chance.choice(TECHNICIANS + SUPERVISORS + CONTROLLERS), chance.choice(SUPERVISORS)
        choices = [{"kind": "lockout", "turbine": moment.choice(self.turbines), "by": [boss]}]
        if live:
            lockout = moment.choice(live)
            id, holder, dispatch, locks = (lockout[field] for field in ("id", "holder", "dispatch", "locks"))
            crew, person = chance.choice(self.crews), chance.choice(TECHNICIANS)
            two, aboard = chance.sample(CONTROLLERS, 2), [lock["person"] for lock in locks]
            choices += [{"kind": "lock_on", "lockout": id, "person": person, "by": [person]}] * 2
            choices += [{"kind": "lock_off", "lock": lock["id"], "by": [lock["person"]]} for lock in locks] * 3
            choices += [{"kind": "handover", "grant": id, "to": boss, "by": [holder, boss]}]
            ending = chance.choice([{"release": True, "remove": aboard}, {"to": boss, "remove": aboard[:1]}])
            choices += [{"kind": "override", "lockout": id, "by": two} | ending]
            if dispatch:
                dispatcher = [dispatch["dispatcher"]]
                choices += [{"kind": "clear", "dispatch": dispatch["id"], "by": dispatcher}] * 3
                choices += [{"kind": "relieve", "dispatch": dispatch["id"], "crew": crew, "by": dispatcher}]
            else:
                choices += [{"kind": "dispatch", "lockout": id, "crew": crew, "by": [boss]}] * 2
                choices += [{"kind": "release", "lockout": id, "by": [holder]}] * 2
        request = chance.choice(choices)
        return request | {"by": request["by"][:-1] + [anyone]} if chance.random() < 0.1 else dict(request)
