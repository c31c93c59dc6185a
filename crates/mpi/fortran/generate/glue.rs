//! Writes the procedures that Fortran calls. Each converts its arguments and calls one function of the C ABI:
//! `mpi_send_` calls `MPI_Send` and `pmpi_send_` calls `PMPI_Send`, so a profiler in C sees a call once.

use crate::constants::{PROMOTED, TOO_WIDE};
use crate::conversion::{Body, c_signature, c_type};
use crate::procedure::{Binding, Procedure, all, is_handle, own_function, procedures};
use crate::table::{Constant, Direction, Parameter, Shape, Table, prefixed};
use crate::{reach, wide};

/// The calls without buffers in which a promoted datatype's size does no harm, or is checked later.
const WITHOUT_GUESSES: [&str; 4] = ["Pack_size", "File_set_view", "Type_commit", "Type_free"];

/// The C ABI, as this crate sees it.
pub fn c_declarations(table: &Table) -> String {
    let mut lines =
        vec![format!("pub const PROMOTED: Handle = {PROMOTED}; pub const TOO_WIDE: c_int = {TOO_WIDE};")];
    for Constant { name, value } in &table.integers {
        lines.push(format!("pub const {name}: c_int = {value};"));
    }
    let predefined = table.handles.iter().flat_map(|handle| &handle.predefined);
    for Constant { name, value } in predefined {
        let lead = if name.starts_with(char::is_numeric) { "_" } else { "" };
        lines.push(format!("pub const {lead}{name}: Handle = {value};"));
    }
    for procedure in [Binding::Mpi, Binding::F08].into_iter().flat_map(|binding| procedures(table, binding)) {
        let is_new = procedure.binding == Binding::Mpi || procedure.name().ends_with("_c");
        if is_new && own_function(procedure.call).is_none() {
            let (name, typed) = (prefixed(procedure.name()), c_signature(table, procedure.signature()));
            lines.push(format!("unsafe extern \"C\" {{ pub fn {name}{typed}; pub fn P{name}{typed}; }}"));
        }
    }
    lines.join("\n")
}

pub fn entry_points(table: &Table) -> String {
    let usual = all(table).map(|procedure| entry_point(table, &procedure) + &c_forms(&procedure));
    usual.chain(wide::calls(table).map(|it| wide::entry_point(&it))).collect()
}

/// The forms that take C descriptors: gfortran's, and those of any other compiler.
fn c_forms(procedure: &Procedure) -> String {
    let names = procedure.arguments().map(|it| it.name).chain(["ierror"]);
    let (parameters, mut arguments): (String, String) =
        names.map(|it| (format!("{it}: Ref,"), format!("{it},"))).unzip();
    let mut strings = String::new();
    for Parameter { name, .. } in procedure.arguments().filter(|it| it.kind.base == "string") {
        strings += &format!("let ({name}, {name}_length) = dialect::string({name});");
        arguments += &format!("{name}_length,");
    }
    let doors = |suffix, module| {
        let convert = |Parameter { name, .. }: &Parameter| {
            format!("let mut {name} = {module}::convert({name}); let {name}: Ref = (&raw mut {name}).cast();")
        };
        let conversions: String = procedure.buffers().map(convert).collect();
        let door = |profiling| {
            let name = format!("{profiling}{}", procedure.specific_name().to_lowercase());
            format!(
                "#[unsafe(no_mangle)]\nunsafe extern \"C\" fn {name}_{suffix}({parameters}) \
                 {{ unsafe {{ {strings} {conversions} {name}_({arguments}) }} }}\n"
            )
        };
        door("") + &door("p")
    };
    let forms = [
        (procedure.has_c_form(), "cdesc", "c_descriptor"),
        (procedure.takes_descriptors(), "cfi", "dialect"),
    ];
    forms.into_iter().filter(|it| it.0).map(|(_, suffix, module)| doors(suffix, module)).collect()
}

fn entry_point(table: &Table, procedure: &Procedure) -> String {
    let mut parameters: Vec<String> =
        procedure.arguments().map(|each| format!("{}: Ref", each.name)).collect();
    parameters.extend(procedure.has_ierror().then(|| "ierror: Ref".to_owned()));
    let strings = procedure.arguments().filter(|each| each.kind.base == "string");
    parameters.extend(strings.map(|each| format!("{}_length: usize", each.name)));
    let result = procedure.signature().result.as_ref().map_or("()".to_owned(), |kind| c_type(table, kind));
    let (parameters, body) = (parameters.join(", "), Body::of(table, procedure));

    let name = procedure.specific_name().to_lowercase();
    let forms = if procedure.has_cptr_form() { &["", "_cptr"][..] } else { &[""] };
    let door = |profiling: &str, form| {
        let callee = match own_function(procedure.call) {
            Some(function) => format!("crate::{function}::<{}>", !profiling.is_empty()),
            None => format!("c::{}{}", profiling.to_uppercase(), prefixed(procedure.name())),
        };
        let head = format!("unsafe extern \"C\" fn {profiling}{name}{form}_({parameters}) -> {result}");
        let has_twin = procedure.binding == Binding::Mpi && procedure.takes_descriptors();
        let detour =
            if has_twin && profiling.is_empty() { body.through_profiler(procedure) } else { String::new() };
        let statements = body.around(procedure, &detour, &callee);
        format!("#[unsafe(no_mangle)]\n{head} {{ unsafe {{\n{statements}\n}} }}\n")
    };
    forms.iter().flat_map(|form| [door("", form), door("p", form)]).collect()
}

impl Body {
    fn of(table: &Table, procedure: &Procedure) -> Self {
        let mut body = Self { before: "packing::begin_call();".to_owned(), ..Self::default() };
        if ["Init", "Init_thread"].contains(&procedure.name()) {
            body.before += "unlinked::examine_all();";
        }
        if ["buffer", "Datatype"].iter().any(|base| procedure.has(base)) {
            body.before += &format!("let _call = NamedCall::enter({:?});", prefixed(procedure.name()) + ": ");
        }
        let stages = procedure.takes_descriptors() && procedure.has("Datatype");
        if stages {
            let is_reduction = procedure.has("Op") && procedure.has("Comm");
            body.before +=
                &format!("let mut sections = Sections::new({}, {is_reduction});", procedure.is_nonblocking());
        }
        let parameters = &procedure.signature().parameters;
        parameters.iter().for_each(|parameter| body.convert(table, procedure, parameter));
        if ["Type_create_f90_real", "Type_create_f90_complex"].contains(&procedure.name()) {
            body.checks += &format!(
                "let _call = NamedCall::enter({:?}); dialect::refuse_short_reals(read(p), read(r));",
                prefixed(procedure.name()) + ": "
            );
        }
        body.follow_views(procedure);
        body.check_datatypes(procedure);
        body.check_counterparts(procedure);
        body.check_formats(procedure);
        body.watch_packing(procedure);
        if stages {
            body.stage(procedure);
        }
        body
    }

    fn around(&self, procedure: &Procedure, detour: &str, callee: &str) -> String {
        let ending = match procedure.signature().result {
            Some(_) => "code",
            None if procedure.has_ierror() => "report(ierror, code)",
            None => "",
        };
        format!(
            "{}{}{detour}\nlet code = {callee}({});\n{}{ending}",
            self.before,
            self.checks,
            self.arguments.join(", "),
            self.after
        )
    }

    /// The statement that makes the call through a profiler, if there is one. See `src/profiler.rs`.
    fn through_profiler(&self, procedure: &Procedure) -> String {
        let pass = |(Parameter { name, kind }, for_c): (&Parameter, &String)| match &*kind.base {
            "buffer" => for_c.clone(),
            "Datatype" if kind.shape != Shape::Scalar => {
                format!("handle::narrowed(&{name}_c).as_mut_ptr().cast()")
            }
            base if base == "Datatype" || for_c == "data.1" => format!("[{for_c}].as_mut_ptr().cast()"),
            _ => (*name).to_owned(),
        };
        let mut arguments: Vec<String> = procedure.arguments().zip(&self.arguments).map(pass).collect();
        arguments.push("ierror".to_owned());
        let mut types = vec!["Ref"; arguments.len()];
        for string in procedure.arguments().filter(|each| each.kind.base == "string") {
            arguments.push(format!("{}_length", string.name));
            types.push("usize");
        }
        format!(
            "static WRAPPER: profiler::Wrapper = profiler::Wrapper::new(c\"{}_\"); \
             if let Some(wrapper) = WRAPPER.find() {{ \
             std::mem::transmute::<Ref, unsafe extern \"C\" fn({})>(wrapper)({}); {} return; }}",
            prefixed(procedure.name()).to_lowercase(),
            types.join(", "),
            arguments.join(", "),
            if procedure.has("Datatype") { "sections.finish();" } else { "" }
        )
    }

    fn convert(&mut self, table: &Table, procedure: &Procedure, parameter: &Parameter) {
        let argument = match &*parameter.kind.base {
            "buffer" => self.buffer(procedure, parameter),
            _ if is_handle(table, &parameter.kind) => self.handles(procedure, parameter),
            _ => self.plain(table, procedure, parameter),
        };
        self.arguments.push(argument);
    }

    fn buffer(&mut self, procedure: &Procedure, Parameter { name, kind }: &Parameter) -> String {
        let root = procedure.parameter("root").map_or("None", |_| "Some(read(root))");
        let first = address_of(procedure, name);
        let checked = check_for_bottom(procedure, name, &first);
        if procedure.takes_descriptors() {
            self.before += &format!(
                "let {name}_is_used = {}; if {name}_is_used {{ section::check({name}, {}); }}",
                is_used(procedure, name),
                procedure.keeps_addresses()
            );
        }
        if checked != first {
            self.checks += &format!("{checked};");
        }
        if procedure.in_place_buffer() == Some(name) {
            self.checks += &format!(
                "unlinked::refuse_old_in_place({first}, || handle::allows_in_place(read(comm), {root}));"
            );
        }
        if *name == "buffer" && procedure.name().contains("attach") {
            self.checks += &format!("unlinked::refuse_if_doubtful({first}, \"MPI_BUFFER_AUTOMATIC\");");
        }
        let address = match procedure.takes_descriptors() {
            false => format!("sentinel::buffer({name})"),
            true if procedure.parameter("size").is_some() => format!("section::contiguous({name})"),
            true if !procedure.has("Datatype") => format!("section::first({name})"),
            true => format!(
                "if {name}_is_used {{ sections.stage({name}, {}, || {}) }} else {{ section::first({name}) }}",
                kind.direction != Direction::In,
                reach::of(procedure, name)
            ),
        };
        let Some([_, count, datatype]) = procedure.in_place_block().filter(|[buffer, ..]| buffer == name)
        else {
            return address;
        };
        let first_of = |names: [&str; 2]| names.into_iter().find_map(|name| procedure.parameter(name));
        let has_data = first_of([count, "count"]).map_or("false".to_owned(), is_positive);
        let datatype = first_of([datatype, "datatype"]).expect("a buffer has a type").name;
        format!("sentinel::explain_null({address}, {has_data}, read({datatype}), {root}, read(comm))")
    }

    /// See `src/packing.rs`.
    fn watch_packing(&mut self, procedure: &Procedure) {
        let is_done_with = |it: &&Parameter| match &*it.kind.base {
            "Request" => it.kind.direction != Direction::Out,
            "Win" => ["fence", "unlock", "flush", "complete", "free", "detach"]
                .iter()
                .any(|it| procedure.name().contains(it)),
            "File" => procedure.name().ends_with("_end"),
            _ => false,
        };
        for Parameter { name, kind } in procedure.arguments().filter(is_done_with) {
            self.before += &format!("let holders = packing::Holders::among(&{name}_c);");
            let left = if kind.base == "Request" { format!("&{name}_c") } else { "&[]".to_owned() };
            self.after += &format!("holders.release_all_but({left});");
        }
        let used = |it: &Parameter| {
            let address = address_of(procedure, it.name);
            format!("if {} {{ {address} }} else {{ null_mut() }}", is_used(procedure, it.name))
        };
        let buffers = procedure.buffers().map(used).collect::<Vec<_>>().join(", ");
        let find = |base| procedure.arguments().find(|it| it.kind.base == base);
        // What has been detached is needed no more.
        let holder = ["Request", "Win", "File"]
            .into_iter()
            .find_map(find)
            .filter(|_| procedure.name() != "Win_detach");
        let held = holder.map_or("None".to_owned(), |it| format!("Some({}_c[0])", it.name));
        let keep = |used| format!("packing::keep({:?}, &{used}, {held});", prefixed(procedure.name()) + ": ");
        if !procedure.has_interface {
            self.checks += &format!("let used = [{buffers}]; packing::check(&used);");
            if procedure.keeps_addresses() {
                self.after += &format!("if code == 0 {{ {} }}", keep("used".to_owned()));
            }
        } else if procedure.takes_descriptors() && procedure.keeps_addresses() && holder.is_some() {
            self.after +=
                &format!("if code == 0 && dialect::is_in_use() {{ {} }}", keep(format!("[{buffers}]")));
        }
    }

    /// Holds each datatype against the buffers that it describes. See `src/kinds.rs`.
    fn check_datatypes(&mut self, procedure: &Procedure) {
        let is_input = |it: &&Parameter| it.kind.base == "Datatype" && it.kind.direction == Direction::In;
        for Parameter { name, .. } in procedure.arguments().filter(is_input) {
            self.checks += &follow_recorded_flags(procedure, name);
            if procedure.parameter("newtype").is_some() {
                self.checks += &format!("let parts = kinds::Parts::of(&mut {name}_c);");
                self.after += "if code == 0 { parts.remember(newtype_c[0]); }";
            } else if procedure.takes_descriptors() {
                self.checks += &check_buffers(procedure, name);
            } else if procedure.has("buffer") {
                self.checks += &format!("kinds::refuse_promoted(&{name}_c);");
            } else if !WITHOUT_GUESSES.iter().any(|it| procedure.name().starts_with(it)) {
                self.checks += &format!("default_real::guess(&mut {name}_c);");
            }
            if *name == "target_datatype" {
                if procedure.parameter("result_datatype").is_some() {
                    self.checks += "default_real::follow(&mut target_datatype_c[0], read(result_datatype), result_datatype_c[0]);";
                }
                self.checks += "default_real::follow(&mut target_datatype_c[0], read(origin_datatype), origin_datatype_c[0]); \
                                let is_target_promoted = kinds::has_promoted(&target_datatype_c);";
            }
            self.checks += &format!("kinds::resolve(&mut {name}_c);");
        }
        if procedure.name() == "Type_free" {
            self.checks += "kinds::forget(datatype_c[0]);";
        }
    }

    /// See `src/view.rs`.
    fn follow_views(&mut self, procedure: &Procedure) {
        match procedure.name() {
            "File_set_view" => {
                self.before += "let is_promoted = kinds::has_promoted(&[etype_c[0], filetype_c[0]]);";
                self.after += "if code == 0 { view::note(fh_c[0], is_promoted); }";
            }
            // C may have closed the last file of this handle, or may open the next.
            "File_open" => self.after += "if code == 0 { view::note(fh_c[0], false); }",
            "File_close" => self.checks += "view::note(fh_c[0], false);",
            _ => {}
        }
    }

    /// Holds each buffer's datatype against that of the file's view or the window's target.
    fn check_counterparts(&mut self, procedure: &Procedure) {
        let is_promoted = match procedure.parameter("target_datatype") {
            Some(_) => "is_target_promoted",
            None if procedure.has("File") => "view::is_promoted(fh_c[0])",
            None => return,
        };
        for Parameter { name, .. } in procedure.buffers() {
            if let Some(datatype) = procedure.datatype_of(name) {
                let is_used = is_used(procedure, name);
                self.checks +=
                    &format!("if {is_promoted} && {is_used} {{ kinds::confirm_wide({datatype}_c[0]); }}");
            }
        }
    }

    /// See `src/format.rs`.
    fn check_formats(&mut self, procedure: &Procedure) {
        if procedure.has("Op") && procedure.has("buffer") {
            self.before += "let operands = format::take_operands();";
        }
        for Parameter { name, .. } in procedure.buffers().filter(|_| procedure.has("Op")) {
            let datatype = procedure.datatype_of(name).expect("an operand has a datatype");
            self.checks += &if procedure.takes_descriptors() {
                format!(
                    "if {name}_is_used {{ format::check(op_c[0], {datatype}_c[0], operands, Some({name})); }}"
                )
            } else {
                format!("format::check(op_c[0], {datatype}_c[0], operands, None);")
            };
        }
        if procedure.name() == "Type_match_size" {
            self.after += "if code == 0 { format::note_match(datatype_c[0]); }";
        }
    }

    /// Sees to sections that are not contiguous. A lone buffer may get a datatype instead of a copy.
    fn stage(&mut self, procedure: &Procedure) {
        self.checks.extend(procedure.buffers().map(|it| reach::cut_limit(procedure, it)));
        let parameters = &procedure.signature().parameters;
        let is_message = |run: &[Parameter]| {
            matches!([run[0].name, run[1].name, run[2].name], ["buf" | "buffer", "count", "datatype"])
        };
        // Such a datatype is made of bytes, so a file in external32 could not tell how to convert the values.
        if let Some(at) = parameters.windows(3).position(is_message).filter(|_| !procedure.has("File")) {
            let [count, datatype] = [1, 2].map(|offset| self.arguments[at + offset].clone());
            let (name, is_written) = (parameters[at].name, parameters[at].kind.direction != Direction::In);
            let width = count_type(&parameters[at + 1]);
            let is_receive = parameters[at].kind.direction == Direction::Out;
            self.checks += &format!(
                "let data: (Ref, {width}, _) = if {name}_is_used {{ \
                 sections.describe({name}, {is_written}, {is_receive}, {count}, {datatype}) \
                 }} else {{ (section::first({name}), {count}, {datatype}) }};"
            );
            self.arguments.splice(at..at + 3, ["data.0", "data.1", "data.2"].map(String::from));
        }
        self.after += "sections.finish();";
    }

    fn handles(&mut self, procedure: &Procedure, Parameter { name, kind }: &Parameter) -> String {
        let length = || array_length(procedure, name, kind.shape);
        // An output is not read, since it is usually unset.
        let given = match (kind.shape, kind.direction) {
            (Shape::Scalar, Direction::Out) => "[handle::UNWRITTEN]".to_owned(),
            (Shape::Scalar, _) => format!("[handle::widen(read({name}))]"),
            (_, Direction::Out) => format!("handle::unwritten({})", length()),
            _ => format!("handle::widen_all({name}.cast(), {})", length()),
        };
        self.before += &format!("let mut {name}_c = {given};");
        if kind.direction != Direction::In {
            let store = if kind.direction == Direction::Out { "narrow_written" } else { "narrow_all" };
            self.after += &format!("handle::{store}(&{name}_c, {name}.cast());");
        }
        if kind.is_indirect() { format!("{name}_c.as_mut_ptr()") } else { format!("{name}_c[0]") }
    }
}

/// See `src/recorded.rs`.
fn follow_recorded_flags(procedure: &Procedure, datatype: &str) -> String {
    let is_described = |it: &&Parameter| match datatype.strip_suffix("types") {
        Some(side) => it.name.starts_with(side),
        None => procedure.datatype_of(it.name) == Some(datatype),
    };
    let promote = |it: &Parameter| format!("recorded::promote(&mut {datatype}_c, {});", it.name);
    let promotions: String = procedure.buffers().filter(is_described).map(promote).collect();
    if procedure.takes_descriptors() && !promotions.is_empty() {
        promotions
    } else if procedure.parameter("newtype").is_some() {
        // `kinds::Parts::of` sees to it.
        String::new()
    } else if procedure.name().starts_with("Pack_size") {
        format!("recorded::assume_wide(&mut {datatype}_c[0]);")
    } else {
        format!("recorded::refuse_unseen(&{datatype}_c);")
    }
}

/// The statements that hold one datatype, or an array of them, against its buffers.
fn check_buffers(procedure: &Procedure, datatype: &str) -> String {
    if let Some(side) = datatype.strip_suffix("types") {
        let width = count_type(procedure.count_of(&format!("{side}buf")).expect("each datatype has a count"));
        return format!(
            "for (peer, each) in {datatype}_c.iter_mut().enumerate() {{ \
             if *{side}counts.cast::<{width}>().add(peer) > 0 {{ \
             default_real::fit(each, &[(true, {side}buf)]); kinds::check(*each, {side}buf, None); }} }}"
        );
    }
    let mut statements = String::new();
    if procedure.parameter("op").is_some() {
        // The program's own operation would be given a datatype that is not equal to its `MPI_REAL`.
        statements += &format!(
            "if op_c[0] >= handle::FIRST_MADE && {datatype}_c[0] < handle::FIRST_MADE {{ kinds::refuse_promoted(&{datatype}_c); }}"
        );
    }
    let buffers = || procedure.buffers().filter(|it| procedure.datatype_of(it.name) == Some(datatype));
    let listed: String =
        buffers().map(|Parameter { name, .. }| format!("({name}_is_used, {name}),")).collect();
    statements += &format!("default_real::fit(&mut {datatype}_c[0], &[{listed}]);");
    for Parameter { name, .. } in buffers() {
        let count = match procedure.count_of(name).filter(|it| it.kind.shape == Shape::Scalar) {
            Some(count) => format!("Some(read::<{}>({}).into())", count_type(count), count.name),
            None => "None".to_owned(),
        };
        statements += &format!("if {name}_is_used {{ kinds::check({datatype}_c[0], {name}, {count}); }}");
    }
    statements
}

/// An expression for the address that the program has passed. A descriptor starts with it.
pub fn address_of(procedure: &Procedure, buffer: &str) -> String {
    if procedure.takes_descriptors() { format!("read({buffer})") } else { buffer.to_owned() }
}

/// An expression for the number of ranks that have a block in this buffer.
pub fn peers(procedure: &Procedure, buffer: &str) -> String {
    match (buffer, procedure.name().to_lowercase().contains("neighbor")) {
        ("sendbuf", true) => "handle::degrees(read(comm)).1".to_owned(),
        (_, true) => "handle::degrees(read(comm)).0".to_owned(),
        ("sendbuf", false) => format!(
            "if sentinel::buffer({}) == sentinel::IN_PLACE {{ 0 }} else {{ handle::peers(read(comm)) }}",
            address_of(procedure, buffer)
        ),
        (_, false) => "handle::peers(read(comm))".to_owned(),
    }
}

fn array_length(procedure: &Procedure, name: &str, shape: Shape) -> String {
    let length = match (name, shape) {
        ("sendtypes", _) => return peers(procedure, "sendbuf"),
        ("recvtypes", _) => return peers(procedure, "recvbuf"),
        ("array_of_datatypes", _) => "max_datatypes",
        (_, Shape::Array(Some(length))) => length,
        _ => panic!("the ABI's table: {} does not say how long {name} is", procedure.name()),
    };
    let is_large = procedure.parameter(length).is_some_and(|each| each.kind.base == "Count");
    format!("read::<{}>({length}) as i64", if is_large { "i64" } else { "c_int" })
}

pub fn count_type(count: &Parameter) -> &'static str {
    if ["Aint", "Count", "span"].contains(&&*count.kind.base) { "i64" } else { "c_int" }
}

fn is_positive(count: &Parameter) -> String {
    format!("read::<{}>({}) > 0", count_type(count), count.name)
}

/// An expression that gives `address`, unless the data of this buffer show it to be an `MPI_BOTTOM` that is not known.
fn check_for_bottom(procedure: &Procedure, buffer: &str, address: &str) -> String {
    if let Some(datatype) = procedure.datatype_of(buffer) {
        return format!("sentinel::typed({address}, read({datatype}), || {})", is_used(procedure, buffer));
    }
    let parameters = &procedure.signature().parameters;
    match parameters.windows(4).find(|run| run[0].name == buffer && run[3].name.ends_with("types")) {
        Some([_, counts, places, types]) => {
            let widths = format!("{}, {}", count_type(counts), count_type(places));
            format!(
                "sentinel::with_types::<{widths}>({address}, {}, {}, &{}_c)",
                counts.name, places.name, types.name
            )
        }
        _ => address.to_owned(),
    }
}

/// An expression that is false if a call ignores this buffer: it is empty, has no peer, or only the root's counts.
/// Such a buffer may have any type, or be a pointer that was never set.
fn is_used(procedure: &Procedure, buffer: &str) -> String {
    let mut conditions = Vec::new();
    if procedure.parameter("root").is_some() {
        conditions.push(match procedure.in_place_buffer() {
            Some(everyones) if everyones == buffer => "read::<c_int>(root) >= 0".to_owned(),
            Some(_) => "handle::is_root(read(comm), read(root))".to_owned(),
            None => "read::<c_int>(root) != c::PROC_NULL".to_owned(),
        });
    }
    if procedure.parameter("target_rank").is_some() {
        conditions.push("read::<c_int>(target_rank) != c::PROC_NULL".to_owned());
        if buffer == "origin_addr" && procedure.has("Op") {
            conditions.push("handle::widen(read(op)) != c::NO_OP".to_owned());
        }
    }
    if let Some(size) = procedure.parameter("size").filter(|_| procedure.has("Win")) {
        conditions.push(is_positive(size));
    }
    let mut has_peer = Vec::new();
    for (peer, its_buffer) in [("dest", "sendbuf"), ("source", "recvbuf")] {
        if procedure.parameter(peer).is_some() && ["buf", its_buffer].contains(&buffer) {
            has_peer.push(format!("read::<c_int>({peer}) != c::PROC_NULL"));
        }
    }
    if !has_peer.is_empty() {
        conditions.push(format!("({})", has_peer.join(" || ")));
    }
    let is_in_place = format!("sentinel::buffer({}) == sentinel::IN_PLACE", address_of(procedure, "sendbuf"));
    if buffer == "recvbuf" && procedure.name().to_lowercase().contains("exscan") {
        conditions.push(format!("({is_in_place} || handle::rank(read(comm)) > 0)"));
    }
    // This comes last, since only the root need have a list of counts.
    match procedure.count_of(buffer) {
        Some(count) if count.kind.shape == Shape::Scalar => conditions.push(is_positive(count)),
        // The list of a reduce-scatter is not one of peers.
        Some(counts) if procedure.parameter("op").is_none() => conditions.push(format!(
            "array({}.cast::<{}>(), {}).iter().any(|&count| count > 0)",
            counts.name,
            count_type(counts),
            peers(procedure, buffer)
        )),
        Some(counts) if buffer == "recvbuf" => conditions.push(format!(
            "({is_in_place} || *{}.cast::<{}>().add(handle::rank(read(comm))) > 0)",
            counts.name,
            count_type(counts)
        )),
        _ => {}
    }
    if conditions.is_empty() { "true".to_owned() } else { conditions.join(" && ") }
}
