//! Works out from an argument's text what sort of buffer it is.

use crate::operands::Operands;
use crate::scope::{Declaration, Scopes};
use crate::{intrinsic, syntax, tree};

/// Whose memory an argument is.
#[derive(Clone, Copy, Default, PartialEq)]
pub enum Origin {
    #[default]
    Variable,
    Constant,
    /// What a function's result points to.
    Result,
    /// An expression's, which lasts only for the call.
    Value,
    /// A copy of a variable, which lasts as long and is not copied back.
    Temporary,
}

/// Each flag says that the buffer is or may be so.
#[derive(Clone, Copy, Default)]
pub struct Buffer {
    pub origin: Origin,
    pub rank: usize,
    /// It is passed by `%VAL` or `%REF`, so without a descriptor whatever the interface says.
    pub is_address: bool,
    pub has_gaps: bool,
    pub has_vector_subscript: bool,
    /// A part of each element, as in `cells%depth`.
    pub is_parts: bool,
    /// Those parts are substrings or halves of complex numbers, or lie in an allocatable or pointer array.
    /// To describe the last to C, gfortran moves the array's own address.
    pub has_awkward_parts: bool,
    /// The array that gives it its rank is a pointer.
    pub is_pointer: bool,
    /// That array is allocatable. If `x = pack(...)` or the like has allocated it, the unit of its strides was never set.
    pub is_allocatable: bool,
    pub is_whole_allocatable: bool,
    /// Not all of that array.
    pub is_section: bool,
    /// A section that gfortran takes from the wrong place, since it has lost the length of the strings.
    pub is_misplaced: bool,
    /// A section of `class(*)`, which is as misplaced if it holds strings.
    pub is_unlimited_section: bool,
    pub is_unlimited: bool,
    pub is_literal_string: bool,
    pub is_polymorphic: bool,
    /// Not only a part of something polymorphic.
    pub is_class: bool,
    pub has_deferred_length: bool,
    pub is_c_pointer: bool,
    /// gfortran hands on its descriptor with the lower bounds that it has.
    pub keeps_bounds: bool,
    /// Its descriptor was made by a caller, and may be that of a copy or be misplaced.
    pub is_handed_on: bool,
    /// gfortran makes `transpose` by swapping the dimensions of a descriptor.
    pub is_transposed: bool,
    /// Its kind, if it is a variable or a function's pointer that is declared as numbers or logicals.
    pub kind: Option<Operands>,
    /// It is a dummy `type(*)`.
    pub has_assumed_type: bool,
    /// What `associate` makes of it.
    pub name: Option<Name>,
}

#[derive(Clone, Copy, Default)]
pub struct Name {
    /// gfortran takes it for contiguous, though it may have gaps.
    pub hides_gaps: bool,
    /// Its selector is a pointer, whose elements gfortran takes for whole ones.
    pub hides_pointer: bool,
    /// Its selector is a polymorphic section, whose strides gfortran drops.
    pub drops_strides: bool,
    /// Its selector is an array of `character(*)`, whose length gfortran reads before it has set it.
    pub loses_length: bool,
}

impl Buffer {
    /// None if the text or one of its names is not understood.
    pub fn read(text: &str, scopes: &Scopes) -> Option<Self> {
        let (name, rest) = syntax::name(text);
        let value = |origin, rank| Some(Self { origin, rank, ..Self::default() });
        if let Some(variable) = rest.strip_prefix('#') {
            Self::variable(name, variable, scopes)
        } else if text.starts_with("%VAL=") {
            Some(Self { is_address: true, ..Self::default() })
        } else if let Some(variable) = text.strip_prefix("%REF=") {
            Some(Self { is_address: true, ..Self::read(variable, scopes)? })
        } else if text.starts_with('\'') {
            // A range may follow.
            Some(Self { origin: Origin::Constant, is_literal_string: true, ..Self::default() })
        } else if !text.contains(['#', '[']) {
            value(Origin::Constant, text.starts_with("(/ ").into())
        } else if let Some(at) = text.find('[').filter(|_| !name.is_empty() && text.ends_with(']')) {
            Self::function(&text[..at], text[at..].trim_start_matches('['), scopes)
        } else if text.ends_with("/)") || !name.is_empty() {
            syntax::group(rest)?;
            value(Origin::Value, name.is_empty().into())
        } else {
            let (operation, "") = syntax::group(text)? else { return None };
            value(Origin::Value, highest(&ranks(&syntax::split(operation, ' ')[1..], scopes)?))
        }
    }

    fn function(name: &str, arguments: &str, scopes: &Scopes) -> Option<Self> {
        let method = name.rsplit_once('%').map(|(_, method)| scopes.method(method));
        let declared = scopes.with_data(method.as_ref().unwrap_or(&scopes.any(name)));
        let is_intrinsic = declared.0.is_empty() || declared.0.contains("INTRINSIC");
        if is_intrinsic && name.contains("transpose") {
            let matrix = Self::read(syntax::arguments(arguments)?.first()?, scopes)?;
            return Some(Self { origin: Origin::Value, has_gaps: true, is_transposed: true, ..matrix });
        }
        let rank = if is_intrinsic || declared.has("ELEMENTAL") {
            let arguments = syntax::arguments(arguments)?;
            let ranks = ranks(&arguments, scopes)?;
            is_intrinsic
                .then(|| intrinsic::rank(name, &arguments, &ranks))
                .flatten()
                .unwrap_or(highest(&ranks))
        } else {
            declared.rank()
        };
        let is_pointer = declared.has("POINTER");
        let is_class_scalar = rank == 0 && declared.has("CLASS");
        let is_result = match &method {
            _ if is_class_scalar => is_pointer && !declared.has("ALLOCATABLE"),
            // gfortran copies the number that a type-bound function points to.
            Some(method) => {
                (rank > 0 || method.0.lines().all(|line| line.contains("(CHARACTER ")))
                    && method.0.lines().all(|line| line.contains(" POINTER "))
                    && is_pointer
            }
            None => declared.is_surely("POINTER"),
        };
        Some(Self {
            origin: if is_result {
                Origin::Result
            } else if is_pointer {
                Origin::Temporary
            } else {
                Origin::Value
            },
            rank,
            has_gaps: rank > usize::from(!is_pointer),
            is_pointer: if rank > 0 {
                is_pointer
            } else {
                is_pointer && method.is_none() && !is_class_scalar
            },
            is_polymorphic: declared.has("CLASS"),
            is_class: declared.has("CLASS"),
            keeps_bounds: rank > 0,
            kind: kind(&declared).filter(|_| is_pointer),
            ..Self::default()
        })
    }

    fn variable(scope_name: &str, text: &str, scopes: &Scopes) -> Option<Self> {
        let (name, mut rest) = syntax::name(text);
        let (inward, declared) = scopes.variable(scope_name, name)?;
        let mut declared = scopes.with_data(declared);
        let mut buffer = Self::default();
        if declared.has("ASSOCIATE-VAR") && inward.first()?.unit.is_none() {
            let named = inward[0].selectors.get(name);
            let unnamed = inward.iter().find_map(|scope| scope.selectors.get(""));
            buffer = (*named.or(unnamed)?)?.associated(named.is_some(), &declared);
        }
        // A module's own array keeps the length of its strings.
        let mut knows_length = declared.is_surely("USE-ASSOC") || scopes.any(scope_name).has("MODULE");
        // If one component has been pointed at parts, gfortran treats all the variable's arrays as parts.
        let points_to_parts = declared.has("SUBREF-ARRAY-POINTER");
        let mut has_rank = false;
        loop {
            rest = rest.strip_prefix("%_data").unwrap_or(rest);
            if declared.rank() > 0 {
                let subscripts;
                (subscripts, rest) = syntax::group(rest).unwrap_or(("FULL", rest));
                let selected = buffer.select(&declared, subscripts, knows_length, scopes)?;
                if !has_rank {
                    (buffer, has_rank) = (selected, selected.rank > 0);
                    buffer.has_awkward_parts |= has_rank && !rest.is_empty() && declared.has("AS_DEFERRED");
                }
            }
            if let Some((image, after)) = rest.strip_prefix('[').and_then(|it| it.rsplit_once(']')) {
                buffer.origin = if image == "THIS_IMAGE" { buffer.origin } else { Origin::Temporary };
                rest = after;
            }
            buffer.is_parts |= has_rank && (points_to_parts || !rest.is_empty());
            if ["", "%RE", "%IM"].contains(&rest)
                || syntax::group(rest).is_some_and(|(_, after)| after.is_empty())
            {
                buffer.has_awkward_parts |= has_rank && !rest.is_empty();
                buffer.is_class = declared.has("CLASS");
                buffer.is_polymorphic |= buffer.is_class;
                buffer.has_deferred_length |= declared.has("DEFERRED");
                buffer.is_c_pointer = declared.has("c_ptr") || declared.has("c_funptr");
                buffer.has_assumed_type = declared.0.contains("TYPE(*)");
                buffer.kind = kind(&declared).filter(|_| !buffer.has_assumed_type);
                return Some(buffer);
            }
            let component;
            (component, rest) = syntax::name(rest.strip_prefix('%')?);
            (declared, knows_length) = (scopes.with_data(&scopes.component(&declared, component)?), false);
        }
    }

    /// The associate name for this selector. Only that of an `associate` statement `is_plain`.
    fn associated(self, is_plain: bool, declared: &Declaration) -> Self {
        let mut name = self.name.unwrap_or_default();
        name.hides_gaps = self.has_gaps && !declared.has("POINTER") && (self.is_pointer || !self.is_parts);
        name.hides_pointer |=
            is_plain && self.is_pointer && self.rank > 0 && (self.is_section || !self.is_parts);
        name.loses_length |= is_plain
            && declared.0.contains("(CHARACTER () ")
            && !declared.has("DEFERRED")
            && !self.has_deferred_length;
        name.drops_strides |= is_plain && declared.has("CLASS") && self.is_section && self.has_gaps;
        let origin = match self.origin {
            // gfortran copies the scalar that a function points to. A value lasts as long as the construct.
            Origin::Result if self.rank == 0 && !self.is_class => Origin::Temporary,
            Origin::Temporary if self.rank == 0 => Origin::Temporary,
            _ => Origin::Variable,
        };
        Self { origin, name: Some(name), is_pointer: false, keeps_bounds: false, ..self }
    }

    /// What these subscripts select of an array.
    fn select(
        mut self,
        array: &Declaration,
        subscripts: &str,
        knows_length: bool,
        scopes: &Scopes,
    ) -> Option<Self> {
        let (mut rank, mut is_whole_so_far, mut has_offset) = (0, true, false);
        let list =
            if subscripts == "FULL" { vec![":"; array.rank()] } else { syntax::split(subscripts, ',') };
        self.is_allocatable = array.has("ALLOCATABLE");
        self.is_whole_allocatable =
            self.is_allocatable && list.iter().all(|it| [":", "::1", "::1_8"].contains(it));
        for subscript in list {
            let bounds = syntax::split(subscript, ':');
            let is_vector = bounds.len() == 1 && Self::read(subscript, scopes).is_none_or(|it| it.rank > 0);
            rank += usize::from(bounds.len() > 1 || is_vector);
            self.has_vector_subscript |= is_vector;
            self.has_gaps |= bounds.len() > 2 || bounds.len() == 2 && !is_whole_so_far;
            is_whole_so_far &= subscript == ":";
            has_offset |= !bounds[0].is_empty();
        }
        if rank == 0 {
            let name = self.name.map(|name| Name { hides_gaps: false, ..name });
            let Self { origin, has_vector_subscript, is_misplaced, .. } = self;
            return Some(Self { origin, has_vector_subscript, is_misplaced, name, ..Self::default() });
        }
        let has_any_strides =
            ["POINTER", "AS_ASSUMED_SHAPE", "AS_ASSUMED_RANK"].iter().any(|it| array.has(it));
        self.rank = rank;
        self.has_gaps |= has_any_strides && !array.is_surely("CONTIGUOUS");
        self.is_pointer = array.has("POINTER") && !array.has("CLASS");
        self.is_section = subscripts != "FULL";
        self.is_misplaced |= array.has("DEFERRED") && !knows_length && has_offset;
        self.is_unlimited = array.0.contains("__class__STAR");
        self.is_unlimited_section |= self.is_unlimited && has_offset;
        self.is_polymorphic |= array.has("CLASS");
        self.is_handed_on =
            array.has("AS_ASSUMED_RANK") && !(array.is_surely("ALLOCATABLE") || array.is_surely("POINTER"));
        self.keeps_bounds = array.has("AS_ASSUMED_RANK") || array.has("CRAY-POINTEE");
        Some(self)
    }
}

fn kind(declared: &Declaration) -> Option<Operands> {
    ["INTEGER", "LOGICAL", "REAL", "COMPLEX"]
        .iter()
        .any(|it| declared.has(it))
        .then(|| tree::wide_kinds(&declared.0))
}

fn ranks(operands: &[&str], scopes: &Scopes) -> Option<Vec<usize>> {
    operands.iter().map(|it| Some(Buffer::read(it, scopes)?.rank)).collect()
}

fn highest(ranks: &[usize]) -> usize {
    ranks.iter().copied().max().unwrap_or(0)
}
